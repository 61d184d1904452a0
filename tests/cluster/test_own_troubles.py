"""What is wrong with one host or rack keeps only that out, and only for as long as it lasts."""
import os
import re
import signal
import sys

import numpy as np

import test_same_inputs
from harness import EPOCHARRAY, send, wait_until
from test_same_inputs import ENV, OPTIONS, PROGRAM, finish

write = test_same_inputs.write


def test_an_added_host_with_another_input_fails_alone(make_hosts, folder):
    for host, seed in enumerate([1, 1, 2]):
        (folder / f"home-{host}").mkdir()
        np.save(folder / f"home-{host}/in.npy", np.random.default_rng(seed).normal(size=(500, 3)))
    hosts = make_hosts(3)
    enter = hosts.wrapper
    hosts.wrapper = lambda host: [*enter(host), "env", "-C", folder / f"home-{host}"]
    command = ("--cache", "32MiB", "--threads", 1, "--", EPOCHARRAY, "nbody", "in.npy",
               "--softening", 0.05, "--dt", 1e-3, "--steps", 1_000_000, "-o", "out.npy")
    first = hosts.launch_all(*command, among=[0, 1])[0]
    first.wait_for_output("step 0")
    added = hosts.launch(2, "--host", hosts.addresses[2], *command, among=[0, 1])
    assert added.wait(60) != 0 and "in.npy" in added.cause and "--start-over" not in added.cause
    first.wait_for_output("step ", times=(first.stdout + first.stderr).count("step ") + 3)


def test_an_error_in_an_added_hosts_replay_fails_it_alone(make_hosts, write, folder):
    write(after="os.path.exists('unmounted') and open('table')")
    hosts = make_hosts(3)
    jobs = hosts.launch_all(*OPTIONS, *PROGRAM, among=[0, 1], env=ENV)
    for job in jobs.values():
        job.wait_for_output("holding", times=3)
    (folder / "unmounted").touch()
    added = hosts.launch(2, "--host", hosts.addresses[2], *OPTIONS, *PROGRAM, among=[0, 1], env=ENV)
    assert added.wait(60) != 0 and "table" in added.cause
    finish(folder, *jobs.values())


def test_a_rack_that_is_cut_off_for_long_rejoins(make_hosts, write, folder):
    write("each_turn = lambda: print('workers', job.size)")
    hosts = make_hosts(6)
    words = *OPTIONS, "--failure-timeout", 2, "--unavailable-timeout", 10, *PROGRAM
    jobs = [hosts.launch(host, "--rack", rack, *words, env=ENV)
            for host, rack in enumerate("aabbcc")]
    jobs[4].wait_for_output("workers 6", times=3)
    hosts.cut([4, 5], range(4))
    hosts.cut(range(4), [4, 5])
    wait_until(lambda: jobs[4].process.poll() is not None or "keeps trying" in jobs[4].stderr,
               "its verdict")
    jobs[5].wait_for_output("keeps trying to rejoin")
    hosts.heal()
    jobs[4].wait_for_output("workers 6", times=jobs[4].stdout.count("workers 6") + 3)
    finish(folder, *jobs)


def test_a_host_without_data_may_take_the_name_of_another(make_hosts):
    hosts = make_hosts(3)
    early = hosts.launch(2, "--", "true")
    wait_until(lambda: hosts.has_launcher(2), "its port")
    early.process.terminate()
    early.wait(60)
    old_folder = hosts.folder
    hosts.folder = lambda host: old_folder({1: 2, 2: 1}.get(host, host))
    for job in hosts.launch_all("--", "true").values():
        job.succeeds(60)


def test_a_paused_program_outside_its_wrappers_session_is_ended(start, write, folder):
    job = start("run", "--dir", "store", "--workers", 1, *OPTIONS, "--", "sh", "-c",
                'setsid "$@" & wait $!', "sh", sys.executable, "adds.py", env=ENV)
    job.wait_for_output("holding", times=2)
    program = int(re.search(r"holding (\d+)", job.stdout)[1])
    handle = os.pidfd_open(program)
    send(program, signal.SIGSTOP)
    try:
        job.signal_machine(None, signal.SIGKILL)
        finish(folder, job)
    finally:
        if job.process.poll() != 0:
            signal.pidfd_send_signal(handle, signal.SIGKILL)
        os.close(handle)
