"""The array across network namespaces, each with its own disk, and its ledger in a real etcd."""

import base64
import json
import signal

import pytest

from harness import EPOCHARRAY, SANITIZED, TEST_PROGRAMS, send, wait_until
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


def damage_blocks(hosts, host):
    blocks = next(hosts.folder(host).glob("*/worker-0/blocks"))
    # A file without its labels would be mended as the job starts, and leave nothing to be found.
    blocks.write_bytes(blocks.read_bytes()[:LABEL_BYTES].ljust(blocks.stat().st_size, b"?"))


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

    damage_blocks(hosts, 1)
    damaged = run_everywhere(hosts, EPOCHARRAY, "verify", "--json", exit_code=1)
    assert damaged["corrupt_copies"] > 0 == damaged["blocks_without_a_sound_copy"]
    repaired = run_everywhere(hosts, EPOCHARRAY, "verify", "--json", "--repair")
    assert repaired["ok"] and repaired["corrupt_copies_replaced"] == damaged["corrupt_copies"]


def test_a_verify_that_is_killed_after_its_report_does_not_pass_a_damaged_store(make_hosts):
    hosts = make_hosts(2)
    for launcher in hosts.launch_all("--", EPOCHARRAY, "generate", "uniform", "-n", 100_000, "--array", "points").values():
        launcher.succeeds()
    damage_blocks(hosts, 1)
    # The launcher hears nothing after the result.
    script = f"""{EPOCHARRAY} verify 3>&1 >/dev/null | sed -u '/"kind":"result"/q' >&3; kill -KILL $$"""
    for launcher in hosts.launch_all("--", "sh", "-c", script).values():
        assert launcher.wait(90) != 0 and "is corrupt" in launcher.stdout


PATIENT = "--failure-timeout", 30, "--workers-per-host", 2, "--threads", 1, "--no-machine-sharing"
LISTED, LATE = [0, 1, 2], 3


def store_with_a_spare_host(make_hosts):
    hosts = make_hosts(4)
    generate = EPOCHARRAY, "generate", "uniform", "-n", 100_000, "--array", "points"
    for launcher in hosts.launch_all(*PATIENT, "--", *generate, among=LISTED).values():
        launcher.succeeds()
    return hosts


def entries(hosts, part_of_key):
    found = wait_until(lambda: hosts.etcdctl(0, "get", "--prefix", ""), "etcd")["kvs"]
    return [entry for entry in found if part_of_key.encode() in base64.b64decode(entry["key"])]


def wait_for_request_to_join(hosts):
    wait_until(lambda: hosts.addresses[LATE].encode() in base64.b64decode(entries(hosts, "/record")[0]["value"]),
               "the request to join")


@pytest.mark.skipif(SANITIZED, reason="a sanitizer must be the first library to be loaded")
@pytest.mark.parametrize("options", ["", "--repair"])
@pytest.mark.parametrize("event", ["a host joins", "a worker is killed"])
def test_verify_outlasts_what_happens_while_it_reads_the_disks(make_hosts, folder, options, event):
    hosts = store_with_a_spare_host(make_hosts)
    program = "sh", "-c", f"LD_PRELOAD={TEST_PROGRAMS}/libhold_calls.so exec {EPOCHARRAY} verify {options}"
    (folder / "hold.inspect").touch()
    job = hosts.launch_all(*PATIENT, "--", *program, among=LISTED)
    held = folder / "held.inspect"
    reader = int(wait_until(lambda: held.exists() and held.read_text(), "a worker to read its disk"))
    if event == "a host joins":
        job[LATE] = hosts.launch(LATE, "--host", hosts.addresses[LATE], *PATIENT, "--", *program, among=LISTED)
        wait_for_request_to_join(hosts)
    else:
        send(reader, signal.SIGKILL)
    held.unlink()
    for launcher in job.values():
        launcher.succeeds(90)
    assert "intact on two machines" in job[0].stdout


def test_a_host_is_admitted_when_drop_has_just_committed(make_hosts, folder):
    hosts = store_with_a_spare_host(make_hosts)

    def revisions(part_of_key):
        return [entry["mod_revision"] for entry in entries(hosts, part_of_key)]

    def let_go(host):
        (folder / f"go-{hosts.addresses[host]}").touch()

    program = "sh", "-c", f"until [ -e go-$EPOCHARRAY_MACHINE ]; do sleep 0.02; done; exec {EPOCHARRAY} drop 'p*'"
    job = hosts.launch_all(*PATIENT, "--", *program, among=LISTED)
    job[LATE] = hosts.launch(LATE, "--host", hosts.addresses[LATE], *PATIENT, "--", *program, among=LISTED)
    wait_until(lambda: all(len(launcher.workers()) == 2 for launcher in job.values()), "the workers")
    # One worker is stopped once it has registered. So the first commit waits until the late host has asked to join.
    last_end, = revisions("/record")
    let_go(1)
    wait_until(lambda: min(revisions(f"/notices/{hosts.addresses[1]}/"), default=0) > last_end and
               len(revisions("/notices/")) == 2, "registrations")
    send(stopped := job[1].workers()[2], signal.SIGSTOP)
    let_go(0), let_go(2)
    wait_until(lambda: len(revisions("/notices/")) == 2 * len(LISTED), "all registrations")
    wait_until(lambda: max(revisions("/notices/")) < min(revisions("/record")), "the list of members")
    let_go(LATE)
    wait_for_request_to_join(hosts)
    send(stopped, signal.SIGCONT)
    for launcher in job.values():
        launcher.succeeds(90)
    assert "dropped points" in job[0].stdout


def test_export_ignores_its_own_dir(make_hosts, folder):
    hosts = make_hosts(2)
    for launcher in hosts.launch_all("--", EPOCHARRAY, "generate", "uniform", "-n", 100, "--array", "points").values():
        launcher.succeeds()
    export = "--", EPOCHARRAY, "export", "points", "points.npy", "--dir"
    for launcher in [hosts.launch(host, *export, hosts.folder(host)) for host in range(2)]:
        launcher.succeeds()
    assert (folder / "points.npy").exists()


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
