"""Times a drain of 3 of 12 pretend hosts in the main job's first step, beside a plain copy.

    /usr/bin/python3 tests/promises/time_drain.py FOLDER [SEED]

It needs root. The leavers are wiped at once, and the job checks its own answers.
"""
import concurrent.futures
import json
import pathlib
import subprocess
import sys
import time

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "cluster"))

from harness import EPOCHARRAY, wait_until
from job import Job, Shape

LEAVERS = 0, 1, 2  # They have the root, and most of etcd's members.
STAYERS = range(3, 12)
PATIENCE_S = 900
MIB = 1 << 20


def status_of(job, host):
    path = job.hosts.launcher_folder(host) / "status.json"
    return json.loads(path.read_text()) if path.exists() else {"phase": ""}


def counter_of(job, host, name):
    return status_of(job, host)["workers"][0]["counters"].get(name, 0)


def copy_plainly(job, host):
    """Returns how many MiB it has copied, while the job runs."""
    mib = counter_of(job, host, "disk_bytes") // MIB
    blocks, copy = job.hosts.launcher_folder(host) / "worker-0/blocks", job.folder / f"copy-{host}"
    subprocess.run(["dd", f"if={blocks}", f"of={copy}", "bs=1M", f"count={mib}", "iflag=direct",
                    "oflag=direct", "conv=fsync", "status=none"], check=True)
    return mib


def main(folder, seed=1):
    with Job(pathlib.Path(folder), Shape(machines=12, spares=0)) as job:
        launchers = job.hosts.launch_all("--cache", "96MiB", "--", EPOCHARRAY, "bench", "job",
                                         "--json", "--steps", 1, "--seed", seed)
        wait_until(lambda: "gravity" in status_of(job, 0)["phase"], "a step", PATIENCE_S)
        began = time.monotonic()
        with concurrent.futures.ThreadPoolExecutor() as pool:
            mib = sum(pool.map(lambda host: copy_plainly(job, host), LEAVERS))
        copied = time.monotonic()
        for drain in [job.hosts.drain(host) for host in LEAVERS]:
            drain.succeeds(PATIENCE_S)
        drained = time.monotonic()
        for host in LEAVERS:
            job.wipe(host)
        for launcher in launchers.values():
            launcher.succeeds(PATIENCE_S)
        print(json.dumps({
            "mib": mib, "copy_s": copied - began, "drain_s": drained - copied,
            "moving_s": max(counter_of(job, host, "max_repair_ms") for host in STAYERS) / 1000,
            "extents": sum(counter_of(job, host, "extents_repaired") for host in STAYERS),
            "aborts": max(counter_of(job, host, "aborts") for host in STAYERS)}))


if __name__ == "__main__":
    main(*sys.argv[1:])
