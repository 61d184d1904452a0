"""`epocharray drain`, on pretend hosts with the etcd that their launchers keep."""
import json
import re
import shutil
import subprocess
import sys

import pytest
from harness import BUILD, EPOCHARRAY, wait_until
from probed import Committing
from programs import command_line


def status_of(hosts, host):
    return json.loads((hosts.launcher_folder(host) / "status.json").read_text())


def test_most_hosts_leave_and_the_store_opens_without_them(make_hosts, folder):
    job, leavers, stayers = Committing(make_hosts(5), folder), [0, 1, 2], [3, 4]
    hosts = job.hosts
    job.launch(*leavers, *stayers, failure_timeout_s=5)
    job.goes_on()
    for host, drain in [(host, hosts.drain(host)) for host in leavers]:
        drain.succeeds(90)
        job.launchers.pop(host).succeeds()
        assert status_of(hosts, host)["state"] == "drained" and host not in hosts.voters(host)
        hosts.drain(host).succeeds()
        shutil.rmtree(hosts.folder(host))
    job.goes_on()
    refused = hosts.drain(3)
    assert refused.wait() == 1 and "fewer than two machines would stay" in refused.stderr
    assert not any("rolling back" in launcher.stderr for launcher in job.launchers.values())

    # A power failure, and the same command. Something starts it on a wiped host too.
    hosts.crash(*stayers)
    for host in stayers:
        hosts.erase_marks(host)
    job.launch(0, *stayers, failure_timeout_s=5)
    unwanted = job.launchers.pop(0)
    assert unwanted.wait(90) == 2 and "--rejoin" in unwanted.stderr and "won" not in unwanted.stdout
    job.goes_on()
    assert not any("start timeout" in launcher.stderr for launcher in job.launchers.values())

    job.launch(0, options=["--rejoin"], failure_timeout_s=5)
    job.goes_on(0)
    job.stop()
    late = hosts.drain(0)
    assert late.wait() == 1 and "no job is running" in late.stderr


def test_status_on_a_drained_host_says_so(make_hosts, start, folder):
    job = Committing(make_hosts(3), folder)
    job.launch(0, 1, 2, failure_timeout_s=5)
    job.goes_on()
    job.hosts.drain(2).succeeds(90)
    job.stop()
    status = json.loads(start("status", "--dir", job.hosts.folder(2), "--json").succeeds().stdout)
    assert (status["state"], status["exit_code"]) == ("drained", 0)
    start("status", "--dir", job.hosts.folder(2), "--watch").succeeds(60)


def test_a_backup_from_before_a_drain_undoes_it(make_hosts, folder):
    job = Committing(make_hosts(3), folder)
    job.launch(0, 1, 2, failure_timeout_s=5)
    job.goes_on()
    job.hosts.crash(0, 1, 2)
    subprocess.run(["cp", "-aT", job.hosts.folder(2), folder / "backup"], check=True)
    job.launch(0, 1, 2, failure_timeout_s=5)
    job.goes_on()
    job.hosts.drain(2).succeeds(90)
    job.stop()
    job.hosts.drain(2).succeeds()
    subprocess.run(["cp", "-aT", folder / "backup", job.hosts.folder(2)], check=True)
    refused = job.hosts.drain(2)
    assert refused.wait() == 1 and "keep its folder" in refused.stderr


def test_a_host_rejoins_although_the_ledger_is_lost_before_it_is_admitted(make_hosts, folder):
    job = Committing(make_hosts(3), folder)
    job.launch(0, 1, 2, failure_timeout_s=5)
    job.goes_on()
    job.hosts.drain(2).succeeds(90)
    (folder / "stop.hold").touch()
    wait_until(lambda: "holding" in job.launchers[0].stdout + job.launchers[1].stdout, "a phase")
    job.launch(2, options=["--rejoin"], failure_timeout_s=5)
    wait_until(job.launchers[2].workers, "its worker", timeout_s=90)
    job.hosts.crash(0, 1)
    (folder / "stop.hold").unlink()
    job.launch(0, 1, failure_timeout_s=5)
    job.goes_on()
    job.stop()


def test_a_job_outlives_drained_hosts_that_got_half_of_its_ledger(make_hosts, folder):
    job = Committing(make_hosts(4), folder)
    job.wrapper = "sh", "-c", 'while [ -e "$1.late" ]; do sleep 0.1; done; exec "$0" "$1"'
    job.launch(0, 1, 2, 3, failure_timeout_s=2)
    job.goes_on()
    for drain in [job.hosts.drain(host) for host in (0, 1)]:
        drain.succeeds(90)
    job.hosts.crash(2, 3)
    (folder / "stop.late").touch()
    job.launch(0, 1, 2, 3, failure_timeout_s=2)
    job.wait_for_voters([2, 3, 0, 1])
    for host in 0, 1:
        job.destroy(host)
    (folder / "stop.late").unlink()
    job.goes_on()
    job.stop()


def test_a_long_loop_saves_early_for_a_drain(make_hosts, folder):
    hosts, drained = make_hosts(4), folder / "drained.flag"
    launchers = hosts.launch_all(
        "--cache", "8MiB", "--block-size", "4KiB", "--",
        *command_line("Driven.ALongLoopOutlastsADrain"))
    wait_until(lambda: all("began item" in each.stdout for each in launchers.values()), "items")
    for host, drain in [(host, hosts.drain(host)) for host in (0, 1)]:
        drain.succeeds(90)
        shutil.rmtree(hosts.folder(host))
    drained.touch()
    for launcher in launchers.values():
        launcher.succeeds(90)
    begun = re.findall(r"began item (\d+)", "".join(each.stdout for each in launchers.values()))
    assert len(begun) == len(set(begun))
    assert status_of(hosts, 2)["history"]["aborts"] == []
    for launcher in [hosts.launch(host, "--", EPOCHARRAY, "verify") for host in (2, 3)]:
        launcher.succeeds(90)


def test_a_job_that_ends_first_keeps_the_host(make_hosts, folder):
    job = Committing(make_hosts(3), folder)
    (folder / "stop.hold").touch()
    job.launch(0, 1, 2, failure_timeout_s=5)
    wait_until(lambda: all("holding" in each.stdout for each in job.launchers.values()), "a phase")
    drain = job.hosts.drain(1)
    wait_until(lambda: "draining this host" in job.launchers[1].stderr, "the request")
    (folder / "stop.hold").rename(folder / "stop")
    job.stop()
    assert drain.wait() == 1 and "keep its folder" in drain.stderr and "ended" in drain.stderr


def use_names(hosts, start, folder, names):
    """`names` are those of the next job, by host. A name with -ib is of a host's second network."""
    (folder / "names").write_text("".join(
        f"{hosts.addresses[host]} {name.removesuffix('-ib')} {name}\n"
        for host, name in names.items()))
    hosts.wrapper = lambda host: [
        "ip", "netns", "exec", hosts.namespace(host), "unshare", "--uts", "sh", "-c",
        'mount --bind "$0" /etc/hosts && hostname "$1" && shift && exec "$@"',
        folder / "names", names[host].removesuffix("-ib")]
    hosts.launch = lambda host, *words, among, env: start(
        "run", "--hosts", ",".join(names.values()), "--host", names[host],
        "--dir", hosts.folder(host), "--secret-file", hosts.secret_file, "--run", "job", *words,
        wrapper=hosts.wrapper(host))


def drain_and_wipe(job, *hosts):
    for host, drain in [(host, job.hosts.drain(host)) for host in hosts]:
        drain.succeeds(90)
        job.launchers.pop(host).succeeds(10)
        shutil.rmtree(job.hosts.folder(host))


@pytest.mark.parametrize("is_late", [False, True])
def test_a_host_that_gets_a_drained_hosts_name_is_not_drained(make_hosts, start, folder, is_late):
    job = Committing(make_hosts(5), folder)
    use_names(job.hosts, start, folder, dict(enumerate("abcde")))
    job.launch(*range(5), failure_timeout_s=2)
    job.goes_on()
    drain_and_wipe(job, 3)
    job.goes_on()
    job.hosts.crash(0, 1, 2, 4)

    use_names(job.hosts, start, folder, {0: "a", 1: "b", 2: "c", 4: "d"})
    job.launch(0, 1, 2, failure_timeout_s=2)
    if is_late:
        job.goes_on(0, 1, 2)
    job.launch(4, failure_timeout_s=2)
    renamed = job.launchers[4]
    wait_until(lambda: "won" in renamed.stdout or renamed.process.poll() is not None,
               "its fate", 90)
    assert "drained" not in renamed.stderr
    job.stop()


def test_a_folder_that_is_left_from_another_name_is_not_believed(make_hosts, start, folder):
    job = Committing(make_hosts(3), folder)
    use_names(job.hosts, start, folder, dict(enumerate("abc")))
    job.launch(0, 1, 2, failure_timeout_s=5)
    job.goes_on()
    drain_and_wipe(job, 2)
    job.launch(2, failure_timeout_s=5)
    assert job.launchers[2].wait(90) == 2
    job.hosts.crash(0, 1)

    use_names(job.hosts, start, folder, dict(enumerate(["a-ib", "b-ib", "c-ib"])))
    job.launch(0, 1, 2, options=["--rejoin"], failure_timeout_s=5)
    job.goes_on()
    assert start("drain", "--dir", job.hosts.folder(2), "--host", "c").wait() == 1
    drain_and_wipe(job, 2)
    job.goes_on()
    job.stop()


def test_the_example_of_drain_spares_the_users_files_and_the_other_hosts(make_hosts, folder):
    job, store = Committing(make_hosts(3), folder), folder / "store"
    job.hosts.folder = lambda host: store
    job.launch(0, 1, 2, options=["--shared-disk"], failure_timeout_s=5)
    job.goes_on()
    (store / "notes.txt").touch()
    usage = subprocess.check_output([EPOCHARRAY, "drain", "--help"], text=True)
    example = re.search(r"^ +epocharray (drain .*)$", usage, re.M)[1]
    command = f"{EPOCHARRAY} {example.replace('/scratch/store', str(store))}"
    said = subprocess.check_output([*job.hosts.wrapper(2), "sh", "-c", command],
                                   text=True, timeout=90)
    assert (store / "notes.txt").exists()
    shutil.rmtree(re.search(r"needs nothing in (.*)", said)[1])
    assert {each.name for each in store.iterdir()} == {"notes.txt", *job.hosts.addresses[:2]}
    job.goes_on(0, 1)
    job.stop()


def test_only_a_host_can_be_drained(start, folder):
    nothing = start("drain", "--dir", folder / "nothing")
    assert nothing.wait() == 2 and "has no folder of a host" in nothing.stderr
    start("generate", "uniform", "-n", 1000, "--array", "a", "--dir", folder / "store").succeeds()
    alone = start("drain", "--dir", folder / "store")
    assert alone.wait() == 2 and "several hosts" in alone.stderr


OWN_LOOP = """
import os, time, epocharray as ea
job = ea.join()
while not job.attrs.get("stops"):
    try:
        step = job.attrs.get("step", 0) + 1
        if job.rank == 0:
            job.attrs.update(step=step, stops=os.path.exists("stop"))
        time.sleep(0.05)
        job.sync()
        print("saved", step, flush=True)
    except (ea.EpochAborted, ea.Fenced) as error:
        print("caught", repr(error), flush=True)
        job.recover()
"""


def test_a_program_that_calls_sync_gets_two_aborts_and_saves_each_step_once(make_hosts, folder):
    hosts = make_hosts(3)
    launchers = hosts.launch_all("--cache", "8MiB", "--failure-timeout", 20, "--", sys.executable,
                                 "-c", OWN_LOOP, env={"PYTHONPATH": str(BUILD / "python")})
    launchers[0].wait_for_output("saved 3")
    hosts.drain(2).succeeds(90)
    (folder / "stop").touch()
    said = [launcher.succeeds().stdout for launcher in launchers.values()]
    steps = list(map(int, re.findall(r"saved (\d+)", said[0])))
    assert steps == list(range(1, len(steps) + 1))
    assert [each.count("is being drained") for each in said[:2]] == [2, 2]
