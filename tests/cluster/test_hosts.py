"""`epocharray run --hosts`: starting, ending, ports, strangers and schedulers."""
import concurrent.futures
import json
import os
import random
import re
import shutil
import socket
import ssl
import subprocess
import sys
import threading
import time

import pytest

from harness import BUILD, EPOCHARRAY, ROOT, TEST_PROGRAMS, children, wait_until

PROBE = TEST_PROGRAMS / "ledger_probe"

# Loopback is shared, and most of these listen there on the default ports.
pytestmark = pytest.mark.xdist_group("default ports")
# The hosts of a job need the same command, so what differs between them is in the environment.
DRIFT_AND_THEN = f'{BUILD}/bin/example-drift && eval "$AFTERWARDS"'
# Only after one of our own commands can a launcher end while another host's worker goes on.
GENERATE = f"{EPOCHARRAY} generate uniform -n 1000 --array"


@pytest.fixture
def lone_host(start, folder):
    """Starts a job of one host, on a loopback address that no other test run is likely to use."""
    (folder / "secret").touch(0o600)
    (folder / "secret").write_text("a secret of some length, and some more\n")

    def run(*arguments, **options):
        return start("run", "--secret-file", folder / "secret", *arguments, **options)
    run.address = "127.%d.%d.1" % (random.randrange(1, 250), random.randrange(250))
    return run


def settings_printed(launcher):
    return [json.loads(line.partition("] ")[2]) for line in sorted(launcher.stdout.splitlines())]


def test_workers_get_their_places_and_ports(make_hosts):
    hosts = make_hosts(3)
    launchers = hosts.launch_all("--workers-per-host", 2, "--port", 9000, "--",
                                 "printenv", "EPOCHARRAY_SETTINGS")
    workers = [each for job in launchers.values() for each in settings_printed(job.succeeds(60))]
    assert [(each["start_order"], each["machine"], each["port"]) for each in workers] == [
        (order, hosts.addresses[order // 2], 9003 + order % 2) for order in range(6)]
    assert {(each["expected_workers"], each["etcd_prefix"]) for each in workers} == {
        (6, workers[0]["etcd_prefix"])}
    assert sorted(workers[0]["etcd_endpoints"]) == [f"https://{a}:9001" for a in hosts.addresses]


def test_a_job_on_hosts_that_have_only_ipv6_addresses(make_hosts, start):
    hosts = make_hosts(3, ipv6=True)
    launchers = hosts.launch_all("--cache", "8MiB", "--tls", "--", "sh", "-c",
                                 f"{BUILD}/bin/example-drift && printenv EPOCHARRAY_SETTINGS && "
                                 "until [ -e stop ]; do sleep 0.1; done")
    for launcher in launchers.values():
        launcher.wait_for_output('"https://[fd42::3]:14701"')
    status = start("status", "--hosts", ",".join(hosts.addresses), "--secret-file",
                   hosts.secret_file, "--json", wrapper=hosts.wrapper(0)).succeeds(60)
    assert len(json.loads(status.stdout)["workers"]) == 3
    (hosts.secret_file.parent / "stop").touch()
    for launcher in launchers.values():
        launcher.succeeds(60)


def test_an_etcd_of_another_version_is_refused_at_once(lone_host, folder):
    (folder / "etcd").write_text("#!/bin/sh\necho etcd Version: 3.3.25\n")
    (folder / "etcd").chmod(0o700)
    job = lone_host("--hosts", lone_host.address, "--", "true",
                    env={"PATH": f"{folder}:{os.environ['PATH']}"})
    assert job.wait(60) == 2 and "3.3.25" in job.cause and "needs etcd 3.4" in job.cause


def test_a_command_that_forgets_its_hosts_leaves_their_store_alone(lone_host, start, folder):
    job = ["--hosts", lone_host.address, "--host", lone_host.address, "--dir", "store", "--", "true"]
    lone_host(*job).succeeds(60)
    before = set((folder / "store").rglob("*"))
    for command in (["run", "--dir", "store", "--", "true"],
                    ["run", "--dir", f"store/{lone_host.address}", "--", "true"],
                    ["generate", "uniform", "-n", 10, "--array", "points", "--dir", "store"],
                    ["export", "points", "points.npy", "--dir", "store"]):
        refused = start(*command)
        assert refused.wait(60) == 2 and "epocharray run --hosts" in refused.cause
        assert set((folder / "store").rglob("*")) == before
    lone_host(*job).succeeds(60)
    start("run", "--dir", ".", "--", "true").succeeds(60)


def test_a_folder_of_another_store_is_refused_and_kept(make_hosts, folder):
    hosts = make_hosts(3)
    for launcher in hosts.launch_all(
        "--cache", "8MiB", "--", BUILD / "bin/example-drift", among=[2]
    ).values():
        launcher.succeeds(60)
    memory = next(hosts.folder(2).glob("*/ledger.json"))
    hosts.folder(2).rename(folder / "other")
    for launcher in hosts.launch_all("--cache", "8MiB", "--", BUILD / "bin/example-drift").values():
        launcher.succeeds(60)
    hosts.destroy(2)
    (folder / "other").rename(hosts.folder(2))
    before = json.loads(memory.read_text())

    launchers = hosts.launch_all("--", "sleep", 600)
    assert launchers[2].wait(60) == 2 and "another store" in launchers[2].stderr
    assert f"mv -T {hosts.launcher_folder(2)} " in launchers[2].stderr
    assert json.loads(memory.read_text()) == before


def test_members_do_not_wait_for_a_host_that_has_begun_the_next_job(make_hosts, folder):
    hosts = make_hosts(6)

    def run(host, array):
        """Where there is a member, the program goes on after it has left the job."""
        return hosts.launch(host, "--cache", "8MiB", "--failure-timeout", 600, "--", "sh", "-c",
                            f"{GENERATE} {array} && until [ -e stop ] || "
                            "[ $EPOCHARRAY_WORKER = 0 ] || [ ! -e $FOLDER/*/etcd ]; do sleep 0.1; done",
                            env={"FOLDER": str(hosts.folder(host))})

    first = [run(host, "first") for host in range(6)]
    early, = wait_until(lambda: [host for host in range(6) if first[host].process.poll() == 0],
                        "the host with no member to end", 90)
    second = [run(early, "second")]
    wait_until(lambda: hosts.pids(early, "epocharray"), "its next job to start")
    (folder / "stop").touch()
    for launcher in first:
        launcher.succeeds(60)
    second += [run(host, "second") for host in range(6) if host != early]
    for launcher in second:
        launcher.succeeds(90)


def test_a_host_whose_only_worker_is_always_killed_after_the_last_barrier_fails_the_job(make_hosts):
    hosts = make_hosts(2)
    launchers = [hosts.launch(host, "--cache", "8MiB", "--", "sh", "-c",
                              DRIFT_AND_THEN, env={"AFTERWARDS": afterwards})
                 for host, afterwards in enumerate([":", "kill -9 $$"])]
    for launcher in launchers:
        assert launcher.wait(90) != 0
        assert "lost 1 of 2 workers after its last barrier" in launcher.cause


@pytest.mark.parametrize("second_store_is_new", [True, False])
def test_the_next_job_keeps_to_its_own_store_while_the_last_one_ends(lone_host, folder,
                                                                     second_store_is_new):
    hosts = [f"{lone_host.address[:-1]}{last}" for last in range(1, 5)]

    def run(host, store, afterwards=":", array="points"):
        return lone_host("--hosts", ",".join(hosts), "--host", host, "--dir", store, "--cache", "8MiB",
                         "--shared-disk", "--failure-timeout", 20, "--", "sh", "-c",
                         f'{GENERATE} {array} && eval "$AFTERWARDS"',
                         env={"AFTERWARDS": afterwards})

    def ledgers(store):
        return {
            json.loads(file.read_text())["binding"]["ledger"]
            for file in folder.glob(f"{store}/*/ledger.json")
        }

    if not second_store_is_new:
        for launcher in [run(host, "second", array="older") for host in hosts]:
            launcher.succeeds(90)
    # The members' launchers stay for the second host's worker.
    first = [run(host, "first", "until [ -e stop ]; do sleep 0.1; done" if host == hosts[1] else ":")
             for host in hosts]
    early = wait_until(lambda: [index for index, launcher in enumerate(first)
                                if launcher.process.poll() == 0], "the host with no member to end", 90)[0]
    second = [run(hosts[early], "second")]
    time.sleep(3)
    (folder / "stop").touch()
    for index, host in enumerate(hosts):
        first[index].succeeds(60)
        if index != early:
            second.append(run(host, "second"))
    assert not ledgers("first") & ledgers("second")
    for launcher in second:
        launcher.succeeds(90)
    assert len(ledgers("second")) == 1


@pytest.mark.parametrize("damage", ["cut short", "one bit"])
@pytest.mark.parametrize("name, before_a_digit", [("shape.json", b"["), ("ledger.json", b'"host":"')])
def test_a_damaged_file_is_named_and_its_host_goes_on(make_hosts, name, before_a_digit, damage):
    hosts = make_hosts(3)
    job = "--cache", "8MiB", "--", BUILD / "bin/example-drift"
    for launcher in hosts.launch_all(*job).values():
        launcher.succeeds(90)
    damaged = next(hosts.folder(2).glob(f"*/{name}"))
    data = bytearray(damaged.read_bytes())
    data[data.index(before_a_digit) + len(before_a_digit)] ^= 1
    damaged.write_bytes(data if damage == "one bit" else data[:10])
    for host in range(3):
        hosts.erase_marks(host)
    for warns in True, False:
        launchers = hosts.launch_all(*job)
        for launcher in launchers.values():
            launcher.succeeds(90)
        assert (f"{damaged} is damaged" in launchers[2].stderr) == warns


@pytest.mark.sanitize
def test_strangers_and_garbage_get_nothing_from_any_port(lone_host, folder):
    job = lone_host("--hosts", lone_host.address, "--", PROBE, folder / "stop")
    job.wait_for_output("won 1 ")
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj",
                    "/CN=epocharray", "-keyout", "own.key", "-out", "own.crt"],
                   cwd=folder, check=True, capture_output=True)
    anonymous, self_signed = ssl._create_unverified_context(), ssl._create_unverified_context()
    self_signed.load_cert_chain(folder / "own.crt", folder / "own.key")
    request = b"GET /version HTTP/1.1\r\nHost: x\r\n\r\n"
    for port in 14700, 14701, 14702:
        for tls, message in ((None, request), (None, random.Random(1).randbytes(100_000)),
                             (anonymous, request), (self_signed, request)):
            try:
                with socket.create_connection((lone_host.address, port), timeout=10) as plain:
                    with tls.wrap_socket(plain) if tls else plain as connection:
                        connection.sendall(message)
                        assert b"200 OK" not in connection.recv(4096)
            except (ConnectionResetError, BrokenPipeError, ssl.SSLError):
                pass
    job.wait_for_output("won", job.stdout.count("won") + 2)
    (folder / "stop").touch()
    job.succeeds(60)


@pytest.mark.parametrize("text, mode, fault", [("andromeda", 0o600, "too short"),
                                               ("5f" * 32, 0o644, "open to other users"),
                                               ("5f" * 32, 0o620, "open to other users")])
def test_a_weak_secret_is_refused_with_a_command_that_mends_it(lone_host, folder, text, mode, fault):
    (folder / "secret").write_text(text)
    (folder / "secret").chmod(mode)
    job = lone_host("--hosts", lone_host.address, "--", "true")
    assert job.wait(60) == 2 and fault in job.stderr
    subprocess.run(job.stderr.partition("with: ")[2].splitlines()[0], shell=True, check=True)
    lone_host("--hosts", lone_host.address, "--", "true").succeeds(60)


def test_a_port_in_use_is_waited_for_briefly_and_then_named(lone_host):
    with socket.create_server((lone_host.address, 14702)):
        job = lone_host("--hosts", lone_host.address, "--", "true")
        assert job.wait(60) == 2 and "port 14702" in job.stderr
        job = lone_host("--hosts", lone_host.address, "--", "true")
        time.sleep(0.5)
    job.succeeds(60)


def test_many_hosts_find_the_ledger_and_give_it_five_members(lone_host, folder):
    stem = lone_host.address[:-1]
    launchers = [lone_host("--hosts", stem + "[1-24]", "--host", f"{stem}{last}", "--dir", "store",
                           "--shared-disk", "--", "sh", "-c",
                           "echo $EPOCHARRAY_SETTINGS; until [ -e stop ]; do sleep 1; done")
                 for last in range(24, 0, -1)]
    for launcher in launchers:
        launcher.wait_for_output("etcd_prefix")
    assert len({settings_printed(launcher)[0]["etcd_prefix"] for launcher in launchers}) == 1
    memory = folder / "store" / f"{stem}24" / "ledger.json"
    wait_until(
        lambda: len(json.loads(memory.read_text())["binding"]["members"]) == 5, "five voters"
    )
    (folder / "stop").touch()
    for launcher in launchers:
        launcher.succeeds(60)


@pytest.mark.alone
def test_jobs_start_again_after_a_crash_everywhere_while_their_ledgers_were_being_made(lone_host, folder):
    """The crash comes as the first member starts, or as the second does. Where exactly is chance, which
    many jobs on one core make the most of."""
    one_core = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]

    def answers(host):
        return subprocess.run([EPOCHARRAY, "status", "--hosts", host, "--secret-file",
                               folder / "secret"], capture_output=True).returncode == 0

    def crash_and_start_again(number):
        hosts = [f"{lone_host.address[:-1]}{3 * number + last}" for last in (1, 2, 3)]

        def run(host):
            with one_at_a_time:
                return lone_host("--hosts", ",".join(hosts), "--host", host, "--dir", f"store-{number}",
                                 "--shared-disk", "--", "true", wrapper=one_core)
        first = [run(host) for host in hosts]
        wait_until(lambda: len(list(folder.glob(f"store-{number}/*/etcd/member/wal"))) > number % 2,
                   "a member")
        for launcher in first:
            launcher.process.kill()
        first[0].process.wait()
        second = [run(hosts[0])]
        # A launcher that trusts its member has started it by the time that it answers.
        wait_until(lambda: answers(hosts[0]), "the first host's launcher")
        return second + [run(host) for host in hosts[1:]]

    one_at_a_time = threading.Lock()
    with concurrent.futures.ThreadPoolExecutor(10) as pool:
        for launchers in list(pool.map(crash_and_start_again, range(10))):
            for launcher in launchers:
                launcher.succeeds(120)


def test_hosts_come_from_slurm(lone_host):
    stem = lone_host.address[:-1]
    launchers = [lone_host("--", "printenv", "EPOCHARRAY_SETTINGS",
                           env={"SLURM_STEP_NODELIST": stem + "[1-2]", "SLURMD_NODENAME": stem + n})
                 for n in "12"]
    assert [(each["machine"], each["expected_workers"]) for job in launchers
            for each in settings_printed(job.succeeds(60))] == [(stem + "1", 2), (stem + "2", 2)]


@pytest.mark.parametrize("options, complaint", [
    ("--hosts a,b", "--host"), ("--hosts a,a --host a", "twice"), ("--host a", "--hosts is needed"),
    ("--hosts a --host a --workers 2", "--workers-per-host"), ("--hosts a --host ../a", "../a"),
    ("--hosts a --host a --port 65534", "--port"),
    ("--hosts a --host a --etcd http://b:2379,http://c:2379", "Leave out --etcd"),
    ("--hosts a --host a --etcd-ca ca.pem --etcd-prefix ours", "Leave out --etcd")])
def test_nonsense_gets_one_line(lone_host, options, complaint):
    job = lone_host(*options.split(), "--", "true")
    assert job.wait(60) == 2
    assert complaint in job.stderr and len(job.stderr.splitlines()) == 1


def test_etcd_stays_small_over_many_swaps(lone_host, folder):
    swaps, record_bytes = 3000, 30_000
    job = lone_host("--hosts", lone_host.address, "--dir", folder / "store", "--",
                    PROBE, folder / "stop", record_bytes, 0)
    job.wait_for_output(f"won {swaps} ", timeout_s=600)
    database = next(folder.glob("store/*/etcd/member/snap/db"))
    assert database.stat().st_size < swaps * record_bytes / 3


needs_mpirun = pytest.mark.skipif(not shutil.which("mpirun"), reason="Open MPI is not installed")


def remote_shell(hosts, folder):
    """Stands in for ssh, and gives each host its address as its name."""
    shell = folder / "shell"
    shell.write_text("#!/bin/sh\nhost=$1; shift\ncase $host in\n" + "".join(
        f"{address}) namespace={hosts.namespace(host)};;\n"
        for host, address in enumerate(hosts.addresses)) + "esac\n"
        'exec ip netns exec $namespace unshare --uts sh -c "hostname $host; $*"\n')
    shell.chmod(0o700)
    return shell


UNTIL_A_LOSS = """
import time, epocharray as ea
job = ea.join()
x = job.array("x", 10, "i8")
def step(phase):
    phase.sum("workers", 1)
    time.sleep(0.1)
while job.phase("step", step)["workers"] == 4:
    print("all four", flush=True)
print("went on", flush=True)
"""


@needs_mpirun
def test_the_documented_mpirun_lets_the_job_survive_a_node(make_hosts, folder):
    hosts, log = make_hosts(4), folder / "mpirun.log"
    shell = remote_shell(hosts, folder)
    (folder / "program.py").write_text(UNTIL_A_LOSS)
    options = re.search(r"mpirun (--map-by.*) epocharray run", (ROOT / "docs/operations.md").read_text())[1]
    with log.open("w") as output:
        mpirun = subprocess.Popen(
            [shell, hosts.addresses[0], f"mpirun --allow-run-as-root {options} --bind-to none",
             f"--mca plm_rsh_agent {shell} --host {','.join(hosts.addresses)}", EPOCHARRAY,
             f"run --secret-file {hosts.secret_file} --cache 8MiB -- {sys.executable} {folder}/program.py"],
            stdin=subprocess.DEVNULL, stdout=output, stderr=output,
            env=os.environ | {"TMPDIR": str(folder), "PYTHONPATH": str(BUILD / "python")})
    try:
        wait_until(lambda: "all four" in log.read_text(), "a step")
        hosts.crash(3)
        wait_until(lambda: log.read_text().count("went on") == 3 or mpirun.poll() is not None, "the end")
        assert log.read_text().count("went on") == 3, log.read_text()[-2000:]
    finally:
        hosts.crash(*range(4))
        mpirun.wait()


@needs_mpirun
def test_hosts_come_from_mpirun(make_hosts, folder):
    hosts = make_hosts(3)
    shell = remote_shell(hosts, folder)
    output = subprocess.check_output(
        [shell, hosts.addresses[0], "mpirun --allow-run-as-root --map-by ppr:1:node --bind-to none",
         f"--mca plm_rsh_agent {shell} --host {','.join(hosts.addresses)}", EPOCHARRAY,
         f"run --secret-file {hosts.secret_file} -- printenv EPOCHARRAY_MACHINE"],
        stdin=subprocess.DEVNULL, text=True, timeout=120, env=os.environ | {"TMPDIR": str(folder)})
    assert sorted(output.splitlines()) == [f"[{host}/0] {host}" for host in hosts.addresses]
