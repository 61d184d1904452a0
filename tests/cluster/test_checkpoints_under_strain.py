"""Checkpoints and restores finish under frequent faults, with large results, and in little room."""
import shutil
import signal
import subprocess
import sys
import time

from harness import wait_until
from test_run_outcomes import ENV

SLOW_FOLDER = """
#include <unistd.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
int fsync(int descriptor) {
  char link[64], path[4096] = {0};
  sprintf(link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "ckpt/data-")) sleep(6);
  return syscall(SYS_fsync, descriptor);
}
"""

ENDLESS = """
import time, epocharray
job = epocharray.join()
x = job.array("x", 1_000_000, "i8")
def add(phase):
    for rows in phase.share(x):
        x[rows] = x[rows] + 1
    time.sleep(0.1)
for _ in range(10_000):
    job.phase("add", add)
"""


def test_a_worker_that_dies_more_often_than_a_checkpoint_takes_does_not_starve_it(folder, start):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", folder / "slow.so"],
                   input=SLOW_FOLDER, text=True, check=True)
    job = start("run", "--workers", 3, "--machines", 3, "--cache", "16MiB", "--max-restarts", 9,
                "--checkpoint", "ckpt", "--checkpoint-every", "2s", "--", sys.executable, "-c",
                ENDLESS, env=ENV | {"LD_PRELOAD": str(folder / "slow.so")})
    wait_until(lambda: any(folder.glob("ckpt/data-*")), "a checkpoint to begin")
    before = set(folder.glob("ckpt/checkpoint-*"))
    for _ in range(7):
        job.signal_machine("machine-2", signal.SIGKILL)
        time.sleep(3)
        if set(folder.glob("ckpt/checkpoint-*")) != before:
            break
    assert set(folder.glob("ckpt/checkpoint-*")) != before
    job.kill()
    start("verify", "--dir", "ckpt").succeeds()


LARGE_RESULTS = """
import os, time, zlib, epocharray
job, digest = epocharray.join(), 0
for _ in range(95):
    kept = job.phase("keep", lambda phase: job.rank or phase.gather("of", 0, os.urandom(3 << 20)))
    digest = zlib.crc32(bytes(kept["of"][0]), digest)
print("digest", digest, flush=True)
while not os.path.exists("go"):
    time.sleep(0.1)
job.phase("last", lambda phase: None)
"""


def test_results_that_outgrow_a_message_are_restored(folder, start):
    def run():
        return start("run", "--run", "long", "--workers", 2, "--machines", 2, "--cache", "16MiB",
                     "--failure-timeout", 30, "--max-restarts", 0, "--checkpoint", "ckpt", "--dir",
                     "store", "--", sys.executable, "-c", LARGE_RESULTS, env=ENV)

    first = run()
    first.wait_for_output("digest", times=2, timeout_s=240)
    first.process.send_signal(signal.SIGUSR1)
    assert first.wait() == 75
    shutil.rmtree(folder / "store")
    (folder / "go").touch()
    assert sorted(run().succeeds().stdout.splitlines()) == sorted(first.stdout.splitlines())


FILLS_TWICE = """
import os, time, numpy, epocharray
job = epocharray.join()
x = job.array("x", 8_000_000, "i8")
def hold(phase):
    print("holding", turn, flush=True)
    time.sleep(0.05)
    phase.max("on", int(os.path.exists(f"hold-{turn}")))
for turn in range(2):
    for start in range(0, len(x), 500_000):
        values = numpy.random.randint(2**62, size=500_000)
        job.phase("fill", lambda phase: x.__setitem__(slice(start, start + 500_000), values))
    while job.phase("hold", hold)["on"]:
        pass
"""


def test_a_restore_needs_no_quota_for_the_older_store_that_it_replaces(folder, start):
    def run(store):
        return start("run", "--run", "r", "--dir", store, "--checkpoint", "ckpt", "--disk", "110MB",
                     "--cache", "16MiB", "--workers", 1, "--", sys.executable, "-c", FILLS_TWICE,
                     env=ENV)

    for turn, store in enumerate(["first", "second"]):
        (folder / f"hold-{turn}").touch()
        job = run(store)
        job.wait_for_output(f"holding {turn}", times=3)
        job.process.send_signal(signal.SIGUSR1)
        assert job.wait() == 75
        (folder / f"hold-{turn}").unlink()
    run("first").succeeds()
    assert list(folder.glob("first/*/set-aside/*/worker-0/blocks*"))
