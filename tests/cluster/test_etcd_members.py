"""The etcd that launchers keep, under faults, in network namespaces, with ledger_probe for load."""
import contextlib
import json
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
import time

import pytest

from harness import copy_folder, send, wait_until
from probed import Committing, Probed
from programs import command_line, environment


@pytest.fixture
def make_job(make_hosts, folder):
    return lambda count, kind=Probed: kind(make_hosts(count), folder)


@pytest.mark.sanitize
def test_leaders_are_lost_one_after_another_with_their_disks(make_job):
    job = make_job(5)
    job.launch(*range(5))
    job.goes_on()
    while len(job.launchers) > 2:
        job.wait_for_voters(list(job.launchers))
        job.destroy(job.leader())
        job.goes_on()
    job.stop()


@pytest.mark.parametrize("count, ending", [(3, "a clean stop"), (3, "SIGKILL"), (4, "a reboot"),
                                           (5, "a reboot")])
def test_the_next_job_starts_without_a_voter_that_is_gone(make_job, count, ending):
    job = make_job(count, Committing)
    job.launch(*range(count))
    job.goes_on()
    job.wait_for_voters(list(range(count)))
    for launcher in job.launchers.values() if ending == "a clean stop" else ():
        launcher.process.terminate()
    for launcher in job.launchers.values() if ending == "a clean stop" else ():
        launcher.wait(60)
    job.hosts.crash(*range(count))
    for host in range(count if ending == "a reboot" else 0):
        job.hosts.erase_marks(host)
    job.destroy(0)
    job.launch(*range(1, count), options=("--start-timeout", 5))
    job.goes_on()
    job.stop()


def test_the_member_of_a_third_host_that_wakes_is_not_removed(make_job):
    job = make_job(3)
    job.launch(0, 1, 2, failure_timeout_s=8)
    job.goes_on()
    job.wait_for_voters([0, 1, 2])
    sleeper = (job.leader() + 1) % 3
    job.hosts.signal(sleeper, signal.SIGSTOP)
    time.sleep(10)
    job.launchers[sleeper].process.send_signal(signal.SIGCONT)
    time.sleep(4)
    job.hosts.signal(sleeper, signal.SIGCONT)
    job.goes_on()
    job.wait_for_voters([0, 1, 2])
    assert not any("is removed" in launcher.stderr for launcher in job.launchers.values())
    job.stop()


@pytest.mark.parametrize("name", ["peer.socket:0", "out.socket:0"])
def test_a_member_whose_socket_was_removed_still_counts_when_another_is_lost(make_job, name):
    job = make_job(3)
    job.launch(0, 1, 2)
    job.goes_on()
    job.wait_for_voters([0, 1, 2])
    leader = job.leader()
    socket = job.hosts.member_folder((leader + 1) % 3) / name
    socket.unlink()
    wait_until(socket.exists, "the socket to be made again")
    wait_until(lambda: job.hosts.etcdctl((leader + 1) % 3, "get", "a"), "its member to answer")
    job.destroy(leader)
    job.goes_on()
    job.stop()


def test_a_controller_that_wakes_does_not_count_on_a_voter_that_was_lost_meanwhile(make_job):
    job = make_job(3, Committing)
    job.launch(0, 1, 2, failure_timeout_s=5)
    job.goes_on()
    job.wait_for_voters([0, 1, 2])
    leader = job.leader()
    slow, lost = {0, 1, 2} - {leader}
    slow_member, = job.hosts.pids(slow, "etcd")
    controller = job.launchers[leader].process
    os.kill(slow_member, signal.SIGSTOP)
    time.sleep(3)  # The controller now spends most of each round waiting for it, having heard the others.
    controller.send_signal(signal.SIGSTOP)
    os.kill(slow_member, signal.SIGKILL)
    job.destroy(lost)
    time.sleep(5)
    controller.send_signal(signal.SIGCONT)
    time.sleep(2)
    job.goes_on()
    job.stop()


def test_once_a_commit_is_through_the_next_member_may_be_lost(make_job):
    job = make_job(4)
    job.launch(*range(4))
    job.goes_on()
    first = job.leader()
    second = min(job.voters(first) - {first})
    job.destroy(first)
    wait_until(lambda: first not in job.voters(second), "the lost member to be removed")
    job.goes_on(second)
    job.destroy(second)
    job.goes_on()
    job.stop()


@pytest.mark.parametrize("fault", ["pause", "cut"])
def test_a_leader_that_returns_after_it_was_replaced_gives_up_its_member(make_job, fault):
    job = make_job(4)
    job.launch(*range(4))
    job.goes_on()
    leader = job.leader()
    others = [host for host in range(4) if host != leader]
    beside_its_data = job.hosts.member_folder(leader) / "marker"
    beside_its_data.touch()
    job.hosts.signal(leader, signal.SIGSTOP) if fault == "pause" else job.hosts.isolate(leader)
    job.wait_for_voters(others)
    job.goes_on(*others)
    job.hosts.signal(leader, signal.SIGCONT) if fault == "pause" else job.hosts.heal()
    job.goes_on()
    wait_until(lambda: not beside_its_data.exists(), "its data to be erased")
    wait_until(lambda: leader in job.voters(others[0]), "its host to have a new voter")
    job.stop()


@pytest.mark.parametrize("disk", ["wiped", "restored"])
def test_a_host_that_comes_back_with_an_empty_or_old_disk_votes_again(make_job, folder, disk):
    job = make_job(3)
    job.launch(0, 1, 2)
    job.goes_on()
    job.hosts.signal(0, signal.SIGSTOP)
    copy_folder(job.hosts.folder(0), folder / "backup")
    job.hosts.signal(0, signal.SIGCONT)
    job.goes_on()
    job.destroy(0)
    job.goes_on()
    if disk == "restored":
        shutil.move(folder / "backup", job.hosts.folder(0))
    job.launch(0)
    job.goes_on()
    job.wait_for_voters([1, 2, 0])
    job.destroy(1)
    job.goes_on()
    job.stop()


@pytest.mark.parametrize("excuse", ["paused", "restarted"])
def test_a_third_host_whose_learner_failed_gets_a_member_as_soon_as_it_is_well(make_job, excuse):
    job = make_job(3)
    job.launch(0, 1, 2)
    job.goes_on()
    leader = job.leader()
    victim = (leader + 1) % 3
    job.hosts.block_port(victim, 14702)
    job.destroy(victim)
    job.launch(victim)
    wait_until(lambda: any(member.get("isLearner") for member in
                           (job.hosts.etcdctl(leader, "member", "list") or {"members": []})["members"]),
               "its member to be replaced by a learner")
    if excuse == "paused":
        job.hosts.signal(victim, signal.SIGSTOP)
    job.launchers[leader].wait_for_output("is removed", times=2)
    job.goes_on(leader)
    job.hosts.heal()
    if excuse == "paused":
        job.hosts.signal(victim, signal.SIGCONT)
    else:
        job.launchers[victim].kill()
        job.launch(victim)
    job.wait_for_voters([leader, victim, (leader + 2) % 3])
    job.stop()


@pytest.mark.parametrize("ports", [[14702], [14701, 14702]], ids=["peer port", "both ports"])
def test_a_third_host_that_was_cut_off_from_etcd_votes_the_moment_it_no_longer_is(make_job, ports):
    job = make_job(3)
    job.launch(0, 1, 2)
    job.goes_on()
    leader = job.leader()
    victim, other = (leader + 1) % 3, (leader + 2) % 3
    for port in ports:
        job.hosts.block_port(victim, port)
    job.launchers[leader].wait_for_output(f"warning: {job.hosts.addresses[victim]} can't run a member")
    job.launchers[leader].wait_for_output("firewall-cmd --add-port=14701-14702/tcp")
    job.goes_on(leader)
    time.sleep(3)
    job.goes_on(leader)
    job.destroy(other)
    job.hosts.heal()
    job.goes_on()
    job.stop()


def test_a_voter_that_was_only_paused_saves_the_ledger_when_another_is_lost(make_job):
    """The spare host can't run a member, which holds the replacement at its most dangerous step.
    It arrives after the pause, because it would otherwise have a vote already."""
    job, spare = make_job(4), 3
    job.launch(0, 1, 2, among=[0, 1, 2])
    job.goes_on()
    job.wait_for_voters([0, 1, 2])
    leader = job.leader()
    paused, lost = job.voters(leader) - {leader}
    job.hosts.block_port(spare, 14702)
    job.hosts.signal(paused, signal.SIGSTOP)
    job.launch(spare)
    wait_until(lambda: job.hosts.member_folder(spare).exists(), "a learner")
    job.destroy(lost)
    job.hosts.signal(paused, signal.SIGCONT)
    job.hosts.heal()
    job.goes_on()
    job.stop()


@pytest.mark.parametrize("moment", ["at once", "after the removal"])
def test_four_hosts_go_on_after_one_voter_was_paused_and_another_lost(make_job, moment):
    job = make_job(4)
    job.launch(*range(4))
    job.goes_on()
    wait_until(lambda: len(job.voters(0)) == 4, "four voters")
    leader = job.leader()
    paused, lost, _ = job.voters(leader) - {leader}
    job.hosts.signal(paused, signal.SIGSTOP)
    if moment == "after the removal":
        job.launchers[leader].wait_for_output("is removed")
    job.destroy(lost)
    job.hosts.signal(paused, signal.SIGCONT)
    job.goes_on()
    job.stop()


def test_a_learner_whose_host_crashed_before_it_had_any_data_joins_when_it_is_back(make_job):
    job = make_job(5)
    job.hosts.block_port(4, 14702)
    job.launch(*range(5))
    wait_until(lambda: job.hosts.member_folder(4).exists() and job.hosts.pids(4, "etcd"), "a learner")
    job.hosts.crash(4)
    job.hosts.heal()
    job.launch(4)
    job.wait_for_voters(list(range(5)))
    assert "cannot fetch cluster info" not in job.launchers[4].stderr
    job.goes_on()
    job.stop()


def test_the_first_commit_on_five_hosts_waits_for_the_fifth_voter(make_hosts, folder):
    hosts = make_hosts(5)
    hosts.block_port(4, 14702)
    launchers = hosts.launch_all("--cache", "8MiB", "--failure-timeout", 1, "--",
                                 *command_line("Driven.WaitsForItsFlag"), env=environment(job=1))
    for launcher in launchers.values():
        launcher.wait_for_output("waiting")
    wait_until(lambda: len(hosts.voters(0)) == 4, "four voters")
    (folder / "job 1.flag").touch()
    launchers[0].wait_for_output("too few voters")
    hosts.heal()
    for launcher in launchers.values():
        launcher.succeeds(60)
    assert len(hosts.voters(0)) == 5


def test_five_hosts_go_on_with_one_voter_paused_and_another_lost(make_job):
    job = make_job(5)
    job.launch(*range(5))
    job.goes_on()
    job.wait_for_voters(list(range(5)))
    leader = job.leader()
    paused, lost, *rest = job.voters(leader) - {leader}
    job.hosts.signal(paused, signal.SIGSTOP)
    job.launchers[leader].wait_for_output("is removed")
    job.destroy(lost)
    job.goes_on(leader, *rest)
    job.hosts.signal(paused, signal.SIGCONT)
    job.goes_on()
    job.stop()


FLOOD = """import socket, sys
held = [socket.create_connection((host, port))
        for host in sys.argv[1:] for port in (14700, 14701, 14702) for _ in range(600)]
for connection in held[::2]:
    try: connection.send(b"\\x16")  # The first byte of a TLS handshake.
    except OSError: pass
print(flush=True)
sys.stdin.read()"""


@contextlib.contextmanager
def flooded(job, members, stranger):
    """Each port gets more connections than a launcher or its member has descriptors. The flood
    is not renewed, so a member must not escape it by a restart."""
    for host in members:
        for member in job.hosts.pids(host, "etcd"):
            resource.prlimit(member, resource.RLIMIT_NOFILE, (100, 100))
    targets = [job.hosts.addresses[host] for host in members]
    with subprocess.Popen([*job.hosts.wrapper(stranger), "prlimit", "--nofile=8000", sys.executable,
                           "-c", FLOOD, *targets], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as flood:
        assert flood.stdout.readline()
        survivor = job.hosts.pids(members[1], "etcd")
        yield lambda: job.hosts.pids(members[1], "etcd") == survivor


@pytest.fixture
def job_with_few_descriptors(make_job):
    job = make_job(4)
    job.hosts.descriptors = 512
    job.launch(0, 1, 2, among=[0, 1, 2])
    job.goes_on()
    job.wait_for_voters([0, 1, 2])
    return job


def test_members_are_replaced_while_a_stranger_floods_every_port(job_with_few_descriptors):
    job, members = job_with_few_descriptors, [0, 1, 2]
    with flooded(job, members, stranger=3) as no_member_was_restarted:
        job.destroy(2)
        job.launch(2, among=members)
        job.goes_on()
        job.wait_for_voters(members)
        job.destroy(0)
        job.goes_on()
        assert no_member_was_restarted()
        job.stop()


def test_a_new_ledger_is_made_during_a_flood(job_with_few_descriptors):
    job, members = job_with_few_descriptors, [0, 1, 2]
    job.hosts.cut([1, 2], [0])
    job.hosts.cut([0, 2], [1])
    job.hosts.cut([0, 1], [2])
    killed = [pid for host in members for pid in job.hosts.pids(host, "etcd")]
    for pid in killed:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not any(job.hosts.pids(host, "etcd") for host in members), "their end")
    with flooded(job, members, stranger=3):
        job.hosts.heal()
        wait_until(lambda: sum(each.stdout.count("won 1 ") for each in job.launchers.values()) > 1,
                   "a count in a new ledger", timeout_s=90)
        job.wait_for_voters(members)


def test_a_launcher_outlives_a_member_whose_files_cannot_be_read(make_job):
    job = make_job(3)
    job.launch(0, 1, 2)
    job.goes_on()
    certificate = job.hosts.member_folder(0) / "cert.pem"
    certificate.unlink()
    certificate.mkdir()
    os.kill(*job.hosts.pids(0, "etcd"), signal.SIGKILL)
    wait_until(lambda: certificate.is_file() or job.launchers[0].process.poll() is not None,
               "its member to be replaced")
    assert job.launchers[0].process.poll() is None
    job.goes_on()
    job.stop()


def test_a_host_that_was_not_listed_joins_and_takes_a_member(make_job):
    job = make_job(4)
    job.launch(0, 1, 2, among=[0, 1, 2])
    job.goes_on()
    job.launch(3, among=[0, 1, 2], options=("--host", job.hosts.addresses[3]))
    job.goes_on()
    job.destroy(0)
    job.wait_for_voters([1, 2, 3])
    job.stop()


def test_the_count_survives_a_crash_everywhere_and_a_change_of_ports(make_job):
    job = make_job(4, Committing)
    for port in 14700, 14700, 15000:
        job.hosts.crash(*range(4))
        job.launch(*range(4), options=("--port", port))
        job.goes_on()
    job.stop()


@pytest.mark.parametrize("count, paused", [(2, []), (3, [0]), (5, [])])
def test_the_run_goes_on_when_every_member_is_killed(make_job, count, paused):
    job = make_job(count, Committing)
    job.launch(*range(count), options=("--max-restarts", 0))
    job.goes_on()
    awake = [host for host in range(count) if host not in paused]
    for host in paused:
        job.hosts.signal(host, signal.SIGSTOP)
    for member in [pid for host in awake for pid in job.hosts.pids(host, "etcd")]:
        send(member, signal.SIGKILL)
    for host in awake:
        job.launchers[host].wait_for_output("skipped 1 ")
    job.goes_on(*awake)
    for host in paused:
        job.hosts.signal(host, signal.SIGCONT)
    job.goes_on()
    job.stop()


def test_no_new_ledger_is_made_by_a_minority_or_beside_a_store(make_job):
    job = make_job(3, Committing)
    impatient = ("--start-timeout", 1, "--unavailable-timeout", 1)
    job.launch(0, options=impatient)
    assert job.launchers[0].wait(60) == 1 and "only 1 of 3 hosts" in job.launchers[0].stderr

    job.launch(0, 1, 2)
    job.goes_on()
    job.destroy(0)
    job.destroy(1)
    job.launchers[2].kill()
    job.launch(0, 1, 2, options=impatient)
    for launcher in job.launchers.values():
        assert launcher.wait(60) == 1 and "too few of the store's disks" in launcher.stderr
    assert not list(job.hosts.folder(0).glob("*/etcd"))


@pytest.mark.parametrize("third_host", ["was heard", "is late"])
def test_wiped_hosts_make_no_new_store_beside_one_that_is_silent(make_job, third_host):
    """With --new they would, unless they have heard of its store."""
    job = make_job(3, Committing)
    job.launch(0, 1, 2)
    job.goes_on()
    job.destroy(0)
    job.destroy(1)
    options = "--start-timeout", 5, "--unavailable-timeout", 5
    if third_host == "was heard":
        job.launch(0, 1, options=(*options, "--new"))
        for host in 0, 1:
            job.launchers[host].wait_for_output("waiting for a ledger")
        job.hosts.isolate(2)
    else:
        job.hosts.isolate(2)
        job.launch(0, 1, options=options)
    assert job.launchers[0].wait(60) == 1 and job.launchers[0].stdout == ""
    assert ("run --new" in job.launchers[0].cause) == (third_host == "is late")
    assert not list(job.hosts.folder(0).glob("*/etcd"))


def test_a_ledger_made_without_the_first_host_grows_when_it_arrives(make_job):
    job = make_job(3)
    job.launch(1, 2, options=("--new",))
    job.goes_on()
    assert job.voters(2) == {1}
    job.launch(0)
    job.goes_on()
    job.wait_for_voters([0, 1, 2])
    job.stop()


def test_launchers_whose_workers_are_lost_stay_for_the_others(make_job):
    job = make_job(3)
    job.launch(0, 1, 2, options=("--max-restarts", 0))
    job.goes_on()
    bereft = [job.launchers.pop(host) for host in (0, 1)]
    for host, launcher in enumerate(bereft):
        launcher.signal_machine(job.hosts.addresses[host], signal.SIGKILL)
        launcher.wait_for_output("going on without it")
    for _ in range(20):
        job.goes_on()
    job.stop()
    assert [launcher.wait(60) for launcher in bereft] == [128 + signal.SIGKILL] * 2


def test_a_launcher_whose_workers_are_lost_stays_through_a_short_cut(make_job):
    job = make_job(3)
    job.launch(0, 1, 2, options=("--max-restarts", 0))
    job.goes_on()
    bereft = job.launchers.pop(0)
    bereft.signal_machine(job.hosts.addresses[0], signal.SIGKILL)
    bereft.wait_for_output("going on without it")
    job.hosts.isolate(0)
    with pytest.raises(subprocess.TimeoutExpired):
        bereft.wait(5)
    job.hosts.heal()
    job.stop()
    assert bereft.wait(60) == 128 + signal.SIGKILL


def test_variables_that_are_meant_for_another_etcd_do_no_harm(make_hosts):
    variables = {"ETCD_NAME": "other", "ETCD_DATA_DIR": "/absent"}
    launchers = make_hosts(2).launch_all("--", "printenv", "ETCD_NAME", env=variables)
    assert all("other" in launcher.succeeds(60).stdout for launcher in launchers.values())


def database_of(job, host):
    return job.hosts.member_folder(host) / "member/snap/db"


def lose_the_newest_pages(job, host, old_database):
    """The record is an old one, but the index of the last entry applied is not, so etcd would apply
    nothing again."""
    path = database_of(job, host)
    index_after_key = re.compile(rb"(?<=consistent_index).{8}", re.DOTALL)
    newest = max(index for index in index_after_key.findall(path.read_bytes()) if not index[0])
    damaged = path.with_name("damaged")
    damaged.write_bytes(index_after_key.sub(lambda _: newest, old_database))
    damaged.replace(path)


@pytest.mark.parametrize("victim_leads, death", [(True, "SIGABRT"), (False, "SIGKILL")])
def test_a_member_whose_database_has_lost_revisions_is_replaced(make_job, victim_leads, death):
    """SIGABRT makes it exit as after a panic."""
    job = make_job(3)
    job.launch(0, 1, 2)
    job.goes_on()
    job.wait_for_voters([0, 1, 2])
    victim = job.leader() if victim_leads else (job.leader() + 1) % 3
    marker = job.hosts.member_folder(victim) / "marker"
    marker.touch()
    member, = job.hosts.pids(victim, "etcd")
    os.kill(member, signal.SIGSTOP)
    old_database = database_of(job, victim).read_bytes()
    os.kill(member, signal.SIGCONT)
    job.goes_on()
    time.sleep(0.5)  # etcd writes its database every 100 ms.
    job.goes_on()
    os.kill(member, signal.SIGSTOP)
    lose_the_newest_pages(job, victim, old_database)
    os.kill(member, getattr(signal, death))
    send(member, signal.SIGCONT)

    wait_until(lambda: not marker.exists(), "its data to be erased", timeout_s=30)
    job.goes_on()
    job.wait_for_voters([0, 1, 2])
    assert not any("went back" in each.stderr for each in job.launchers.values())
    job.destroy((victim + 1) % 3)
    job.goes_on()
    job.stop()


@pytest.mark.parametrize("count", [2, 3])
def test_no_damage_to_the_files_of_etcd_outlasts_a_crash(make_job, count):
    job = make_job(count, Committing)
    job.launch(*range(count))
    job.goes_on()
    database = database_of(job, 0)
    old_database = database.read_bytes()

    def raise_the_applied_index():
        database.write_bytes(re.sub(rb"(?s)(?<=consistent_index\0{6}).",
                                    lambda byte: bytes([byte[0][0] + 16]), database.read_bytes()))

    for damage in (lambda: lose_the_newest_pages(job, 0, old_database), raise_the_applied_index,
                   lambda: database.write_bytes(database.read_bytes()[::-1]), database.unlink):
        job.hosts.crash(*range(count))
        damage()
        job.launch(*range(count))
        job.goes_on()
    job.stop()


@pytest.mark.parametrize("count", [2, 3])
def test_the_leader_is_replaced_when_a_bit_changes_under_it(make_job, count):
    job = make_job(count, Committing)
    job.launch(*range(count))
    job.goes_on()
    leader = job.leader()
    wait_until(
        lambda: b'"reconfiguring":false' in database_of(job, leader).read_bytes(), "the last status"
    )
    members = {host: job.hosts.pids(host, "etcd") for host in range(count)}
    member, = members.pop(leader)

    def change_the_status():
        """Again and again, since etcd may have been about to write that page anew."""
        send(member, signal.SIGSTOP)
        time.sleep(0.2)
        for found in re.finditer(rb"healthy_voters", os.pread(database.fileno(), 1 << 24, 0)):
            os.pwrite(database.fileno(), b"i", found.start())
        send(member, signal.SIGCONT)
        time.sleep(0.5)
        return member not in job.hosts.pids(leader, "etcd")

    with database_of(job, leader).open("r+b") as database:
        wait_until(change_the_status, "its end")
    job.goes_on()
    job.goes_on()  # The first may have seen a count from before that.
    assert members == {host: job.hosts.pids(host, "etcd") for host in members}
    job.stop()


class Named:
    """A job whose first three hosts are listed by name, in an /etc/hosts of their own."""

    def __init__(self, hosts, folder, start):
        self.hosts, self._names, self._start = hosts, folder / "names", start

    def publish(self, known, first_addresses=()):
        self._names.write_text("".join(f"{address} n{host}\n" for host in known
                                       for address in [*first_addresses, self.hosts.addresses[host]]))

    def launch(self, host):
        wrapper = [*self.hosts.wrapper(host), "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', self._names]
        self._start("run", "--hosts", "n0,n1,n2", "--host", f"n{host}", "--dir", self.hosts.folder(host),
                    "--secret-file", self.hosts.secret_file, "--", "sleep", 600, wrapper=wrapper)

    def wait_for_voters(self, *hosts):
        def voters():
            with contextlib.suppress(FileNotFoundError):
                members = json.loads((self.hosts.folder(0) / "n0/ledger.json").read_text())[
                    "binding"
                ]["members"]
                return {member["host"] for member in members if not member["learner"]}
        wait_until(lambda: voters() == {f"n{host}" for host in hosts}, f"voters on {hosts}", timeout_s=90)


def test_a_lost_host_whose_name_is_gone_is_replaced(make_hosts, folder, start):
    job = Named(make_hosts(4), folder, start)
    job.publish([0, 1, 2])
    for host in 0, 1, 2:
        job.launch(host)
    job.wait_for_voters(0, 1, 2)
    job.hosts.destroy(2)
    job.publish([0, 1, 3])
    job.launch(3)
    job.wait_for_voters(0, 1, 3)


def test_a_host_whose_first_address_is_silent_gets_a_member(make_hosts, folder, start):
    job, silent = Named(make_hosts(3), folder, start), "10.42.0.4"
    job.publish([0, 1, 2], [silent])
    for host in 0, 1, 2:
        subprocess.run([*job.hosts.wrapper(host), "ip", "neigh", "add", silent, "lladdr", "02:00:00:00:00:99",
                        "dev", "eth0"], check=True)
        job.launch(host)
    job.wait_for_voters(0, 1, 2)
