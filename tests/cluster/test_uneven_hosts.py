"""Hosts that differ in their numbers of workers."""
from harness import EPOCHARRAY


def test_a_job_waits_for_all_workers_of_every_host(make_hosts):
    hosts = make_hosts(3)

    def run(counts, *program):
        launchers = [hosts.launch(host, "--workers-per-host", count, "--threads", 1,
                                  "--cache", "16MiB", "--", *program)
                     for host, count in enumerate(counts)]
        return "".join(each.succeeds(90).stdout for each in launchers)

    run([1, 3, 3], EPOCHARRAY, "generate", "uniform", "-n", 1_000_000, "--array", "points")
    some_are_late = '[ $((EPOCHARRAY_WORKER % 3)) = 0 ] || sleep 3; exec "$0" verify'
    verdict = run([1, 3, 3], "sh", "-c", some_are_late, EPOCHARRAY)
    assert "on 7 disks: every block is intact" in verdict
