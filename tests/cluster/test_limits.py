"""Jobs under the limits that a site sets for a process."""
import subprocess
import sys

from harness import BUILD, TEST_PROGRAMS

PROGRAM = """
import epocharray
job = epocharray.join()
x = job.array("x", 100_000, "i8")
job.phase("write", lambda phase: x.__setitem__(slice(None), 7))
print("answer", job.phase("look", lambda phase: phase.max("sum", x[:].sum()))["sum"])
"""

NO_DESCRIPTORS = """
import resource, time, epocharray
job = epocharray.join()
resource.setrlimit(resource.RLIMIT_NOFILE, (3, 3))
print("at the limit", flush=True)
job.phase("wait", lambda phase: time.sleep(600))
"""


def test_a_worker_without_descriptors_says_so(make_hosts):
    hosts = make_hosts(2)
    job = hosts.launch_all("--cache", "8MiB", "--", sys.executable, "-c", NO_DESCRIPTORS,
                           env={"PYTHONPATH": str(BUILD / "python")})
    job[0].wait_for_output("at the limit")
    subprocess.run([*hosts.wrapper(1), sys.executable, "-c",
                    f"import socket; socket.create_connection(('{hosts.addresses[0]}', 14703))"], check=True)
    job[0].wait_for_output("too many open files to make a connection")


def test_a_limit_on_threads_gives_a_clear_error_or_does_no_harm(start):
    """With the fewest threads that a worker can start with, its disk gets none at all."""
    env = {"LD_PRELOAD": str(TEST_PROGRAMS / "libfailing_threads.so"), "PYTHONPATH": str(BUILD / "python"),
           "OPENBLAS_NUM_THREADS": "1"}
    for threads in range(20):
        job = start("run", "--dir", f"store-{threads}", "--workers", 1, "--threads", 2, "--cache", "16MiB",
                    "--", sys.executable, "-c", PROGRAM, env=env | {"THREADS_OF_A_WORKER": str(threads)})
        code = job.wait(90)
        assert "restarting" not in job.stderr
        if code == 0:
            break
        assert "can't start a thread" in job.cause and "ulimit -u" in job.cause
    assert threads > 0 and "answer 700000" in job.stdout


# Step n adds n, and has 800 kB of results. Only the list of the saved phases takes 5 MB in one piece.
MANY_RESULTS = """
import numpy, epocharray
job = epocharray.join()
x = job.array("x", 1000, "i8")
def add(phase):
    for rows in phase.share(x):
        x[rows] = x[rows] + step
    phase.sum("histogram", numpy.full(100_000, float(step)))
    if step == 1:
        open("scarce", "w").close()
for step in range(12):
    job.phase("add", add)
print("answer", job.phase("look", lambda phase: phase.max("x", x[:].max()))["x"])
"""


def test_a_commit_that_a_worker_has_no_memory_to_apply_is_not_made_twice(start):
    env = {"LD_PRELOAD": str(TEST_PROGRAMS / "libscarce_memory.so"), "SCARCE_MEMORY_BYTES": "5000000",
           "PYTHONPATH": str(BUILD / "python"), "OPENBLAS_NUM_THREADS": "1"}
    job = start("run", "--dir", "store", "--workers", 1, "--cache", "16MiB",
                "--", sys.executable, "-c", MANY_RESULTS, env=env)
    assert "answer 66" in job.succeeds(90).stdout and "bad_alloc" in job.stderr
