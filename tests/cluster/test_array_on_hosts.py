"""The array across network namespaces, each with its own disk, and its ledger in a real etcd."""

import json
import signal

from harness import EPOCHARRAY
from programs import KIB, command_line, environment

LABEL_BYTES = 8 << 10  # At the start of a blocks file.
WORKERS_PER_HOST, CACHE = 2, 512 * KIB


def run_everywhere(hosts, *program, exit_code=0, options=(), env=None):
    """The job's result, which is the same from each launcher that prints one."""
    launchers = hosts.launch_all("--workers-per-host", WORKERS_PER_HOST, "--cache", CACHE,
                                 "--block-size", 4 * KIB, *options, "--", *program, env=env).values()
    assert [launcher.wait() for launcher in launchers] == [exit_code] * len(launchers)
    result, = {line for each in launchers for line in each.stdout.splitlines() if line[:1] == "{"}
    return json.loads(result)


def test_the_model_holds_and_the_store_can_be_listed_verified_and_repaired(make_hosts):
    hosts = make_hosts(3)

    totals = run_everywhere(
        hosts, *command_line("Driven.RandomWorkload"), options=["--threads", 2],
        env=environment(epochs=3, calls=200, array_bytes=4 * 3 * WORKERS_PER_HOST * CACHE))
    assert totals["aborts"] == 0 and totals["peer_fetches"] > 0 and totals["ranges_refused"] > 0

    listing = run_everywhere(hosts, EPOCHARRAY, "ls", "--json")
    assert {array["name"] for array in listing["arrays"]} == {"bytes", "padded", "wide"}
    assert (listing["machines"], listing["copies"]) == (3, 2)
    assert listing["saved_phases"] == listing["epoch"]

    blocks = next(hosts.folder(1).glob("*/worker-0/blocks"))
    # A file without its labels would be mended as the job starts, and leave nothing to be found.
    blocks.write_bytes(blocks.read_bytes()[:LABEL_BYTES].ljust(blocks.stat().st_size, b"?"))
    damaged = run_everywhere(hosts, EPOCHARRAY, "verify", "--json", exit_code=1)
    assert damaged["corrupt_copies"] > 0 == damaged["blocks_without_a_sound_copy"]
    repaired = run_everywhere(hosts, EPOCHARRAY, "verify", "--json", "--repair")
    assert repaired["ok"] and repaired["corrupt_copies_replaced"] == damaged["corrupt_copies"]


def test_a_worker_that_is_restarted_two_jobs_late_stays_out(make_hosts, folder):
    hosts = make_hosts(4)

    def start_job(number, among):
        launchers = hosts.launch_all("--failure-timeout", 1, "--",
                                     *command_line("Driven.WaitsForItsFlag"), among=among,
                                     env=environment(job=number))
        for launcher in launchers.values():
            launcher.wait_for_output("waiting")
        return launchers

    def end_job(number, launchers):
        (folder / f"job {number}.flag").touch()
        for launcher in launchers.values():
            launcher.succeeds()

    first = start_job(1, range(4))
    late = first.pop(3)
    late.process.send_signal(signal.SIGSTOP)
    late.signal_machine(hosts.addresses[3], signal.SIGKILL)
    end_job(1, first)
    end_job(2, start_job(2, range(3)))
    third = start_job(3, range(3))
    late.process.send_signal(signal.SIGCONT)
    assert late.wait(30) != 0 and "another has begun" in late.stderr
    end_job(3, third)
