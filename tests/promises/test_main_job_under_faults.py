"""The main job gives the same neighbours and motion under faults as without, to the last bit."""
import signal
import time

from harness import CORES, EPOCHARRAY, wait_until

POINTS = 1_500_000 if CORES >= 8 else 500_000
FAILURE_TIMEOUT_S = 2
JOB = ("bench", "job", "--json", "--points", POINTS, "--steps", 6)
WORKER = ("--cache", "16MiB", "--threads", 1)


def test_the_main_job_survives_a_fault_in_each_stage(start, make_hosts):
    clean = start(*JOB, *WORKER, "--workers", 4, "--machines", 4).succeeds().result()

    hosts = make_hosts(4)
    options = (*WORKER, "--failure-timeout", FAILURE_TIMEOUT_S, "--", EPOCHARRAY, *JOB)
    launchers = hosts.launch_all(*options)

    def reach(stage):
        wait_until(lambda: any(f"{stage}: started" in each.stderr for each in launchers.values()),
                   f"the stage {stage}", timeout_s=300)
        time.sleep(0.1)

    reach("sort")
    launchers[0].signal_machine(hosts.addresses[0], signal.SIGKILL)
    reach("knn and gravity 1")
    hosts.signal(1, signal.SIGSTOP)
    reach("gravity 2")
    hosts.signal(1, signal.SIGCONT)
    reach("gravity 3")
    hosts.isolate(2)
    reach("gravity 4")
    hosts.heal()
    reach("gravity 5")
    hosts.destroy(3)
    reach("gravity 6")
    for host in range(3):
        launchers[host].kill()
    launchers = hosts.launch_all("--resume", *options, among=range(3))

    for launcher in launchers.values():
        troubled = launcher.succeeds().result()
        assert clean["ok"] and troubled["ok"]
        assert troubled["neighbour_digest"] == clean["neighbour_digest"]
        assert troubled["motion_digest"] == clean["motion_digest"]
        assert troubled["force_rms_error"] <= 1e-3
