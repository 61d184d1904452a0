"""The faults. Each begins with a whole job, undoes its harm or replaces it, and stays within what
the promises allow: no more than one machine's data is ever gone for good between two commits.

`goes_on` in the middle of a fault demands that the others carry on while it lasts. The order
of the faults here is that of KINDS, from which drive.py deals: changing it changes what a seed means.
"""
import contextlib
import os
import pathlib
import re
import shutil
import signal
import subprocess
import sys
import time

from harness import TEST_PROGRAMS, send, wait_until
from job import PATIENCE_S
from means import Means

FEWEST_MACHINES = 3
SHORT_START_TIMEOUT_S = 15
SICKNESS_S = 5, 15  # It ends before, while or after the host is taken out.
NOISE = pathlib.Path(__file__).with_name("noise.py")
KINDS = []


def fault(method):
    KINDS.append(method.__name__)
    return method


class Faults(Means):
    _added = frozenset()  # The hosts that may be missing from some launcher's --hosts.

    def possible(self, kind):
        if kind in ("lose_machine", "lose_etcd_leader", "wipe_two_a_commit_apart",
                    "crash_during_drain"):
            return len(self._job.machines) > FEWEST_MACHINES
        if kind == "wipe_rack":
            racks = self._job.shape.racks
            return bool(racks) and len({racks[host] for host in self._job.machines}) >= 3
        if kind in ("power_loss", "power_loss_everywhere", "hang_disk", "fail_disk", "fill_disk"):
            return bool(self._job.disks)
        return bool(self._job.spares) or kind not in ("add_machine", "stranger")

    def inflict(self, kind):
        self._sleep(0, 0.1)  # At any step of an epoch.
        getattr(self, kind)()
        self._job.is_whole()

    def kill_at_the_end(self):
        """During the last epoch or the last barrier, after which the job must still end well."""
        pid = self._worker()
        wanted = self._job.progress.update().epoch + self._random.choice([2, 3])
        self._job.ask_to_end()
        deadline = time.monotonic() + 5
        while self._job.progress.update().epoch < wanted and time.monotonic() < deadline:
            pass
        send(pid, signal.SIGKILL)

    def stutter_and_kill_a_neighbour(self):
        """Stops one worker at thousands of random instructions while the others of its host read its
        cache and its file, and kills it at the last."""
        pid = self._worker()
        deadline = time.monotonic() + 4
        while time.monotonic() < deadline:
            for each in (signal.SIGCONT, signal.SIGSTOP):
                send(pid, each)
                self._sleep(0, 0.002)
        send(pid, signal.SIGKILL)

    # Crashes

    @fault
    def kill_worker(self):
        send(self._worker(), signal.SIGKILL)

    @fault
    def kill_root(self):
        send(self._job.progress.root_pid(), signal.SIGKILL)

    @fault
    def kill_launcher(self):
        host = self._host()
        self._job.launchers.pop(host).kill()
        self._job.launch(host)

    @fault
    def kill_etcd_member(self):
        self._signal_etcd(*self._etcd_hosts(1), signal.SIGKILL)

    @fault
    def kill_etcd_leader(self):
        self._signal_etcd(self._job.etcd_leader(), signal.SIGKILL)

    @fault
    def crash_machine(self):
        with self._down(self._host()):
            self._perhaps_go_on()

    @fault
    def crash_etcd_leader(self):
        with self._down(self._job.etcd_leader()):
            self._job.goes_on()

    @fault
    def crash_two_machines(self):
        with self._down(*self._two_hosts()):
            self._sleep(0, 3)

    @fault
    def lose_quorum(self):
        with self._down(*self._etcd_hosts(2)):
            self._sleep(1, 3)

    @fault
    def crash_everything(self):
        self._job.crash(*self._job.machines)
        self._job.launch(*self._job.machines, resume=True)

    @fault
    def reboot_machine(self):
        with self._rebooting(self._job.etcd_leader()):
            self._perhaps_go_on()

    @fault
    def reboot_quorum(self):
        with self._rebooting(*self._etcd_hosts(2)):
            self._sleep(0, 3)

    @fault
    def reboot_everything(self):
        with self._rebooting(*self._job.machines):
            self._sleep(0, 0.5)

    @fault
    def crash_during_recovery(self):
        """The first victim loses its disk, so the second one may hold the only copies."""
        first, second = self._two_hosts()
        with self._down(first):
            self._job.wipe(first)
            self._sleep(0, 1.5)
            for pid in self._job.workers(second):
                send(pid, signal.SIGKILL)

    @fault
    def pause_during_recovery(self):
        first, second = self._two_hosts()
        send(self._worker(first), signal.SIGKILL)
        self._sleep(0, 0.3)
        with self._paused(self._hosts.pids(second)):
            self._sleep(1, 3)

    @fault
    def storm(self):
        """Kills, pauses and cuts on top of each other, with no time to recover. No disk is lost."""
        with contextlib.ExitStack() as lasting:
            for _ in range(8):
                first, second = self._two_hosts()
                some = [pid for pid in self._job.workers(first) if self._random.random() < 0.7]
                match self._random.randrange(4):
                    case 0:
                        lasting.enter_context(self._paused(some))
                    case 1:
                        lasting.enter_context(self._cut([first], [second]))
                    case 2:
                        lasting.close()
                    case 3:
                        for pid in some:
                            send(pid, signal.SIGKILL)
                self._sleep(0, 0.8)

    # Pauses

    @fault
    def pause_briefly(self):
        with self._undisturbed(), self._paused(self._job.workers(self._host())):
            self._sleep(0.1, 0.4)

    @fault
    def pause_about_the_timeout(self):
        with self._paused([self._worker()]):
            self._sleep(0.7, 1.6)

    @fault
    def pause_machine(self):
        with self._paused(self._hosts.pids(self._host())):
            self._job.goes_on()

    @fault
    def pause_root(self):
        with self._paused([self._job.progress.root_pid()]):
            self._job.goes_on()

    @fault
    def pause_etcd_leader(self):
        with self._paused(self._job.pids(self._job.etcd_leader(), "etcd")):
            self._job.goes_on()

    @fault
    def pause_amid_hits(self):
        pid = self._worker()
        with self._hitting(pid), self._paused([pid]):
            self._job.goes_on()

    # Cuts

    @fault
    def cut_off(self):
        with self._cut([self._host()]):
            self._job.goes_on()

    @fault
    def cut_off_root(self):
        with self._cut([self._job.host_of(self._job.progress.root_pid())]):
            self._job.goes_on()

    @fault
    def cut_off_amid_hits(self):
        host = self._host()
        with self._hitting(self._worker(host)), self._cut([host]):
            self._job.goes_on()

    @fault
    def seem_dead_amid_hits(self):
        """The others give it up at once, while it still has most of its lease."""
        host = self._host()
        with self._hitting(self._worker(host)):
            self._hosts.feign_death(host)
            self._job.goes_on()
            self._hosts.heal()

    @fault
    def cut_off_two(self):
        with self._cut(self._two_hosts()):
            self._sleep(1, 4)

    @fault
    def cut_one_link(self):
        first, second = self._two_hosts()
        with self._cut([first], [second]):
            self._job.goes_on()

    @fault
    def cut_one_way(self):
        host = self._host()
        sides = [[host], [other for other in self._job.machines if other != host]]
        self._random.shuffle(sides)
        self._hosts.cut(*sides)
        self._job.goes_on()
        self._hosts.heal()

    # Disks

    @fault
    def wipe_disk(self, host=None):
        host = self._host() if host is None else host
        with self._down(host):
            self._job.wipe(host)
            self._perhaps_go_on()

    @fault
    def wipe_rack(self):
        racks, first = self._job.shape.racks, self._host()
        rack = [host for host in self._job.machines if racks[host] == racks[first]]
        with self._down(*rack):
            for host in rack:
                self._job.wipe(host)
            self._job.goes_on()

    @fault
    def wipe_two_a_commit_apart(self):
        """The first commit after a loss promises two copies of everything, and of the ledger."""
        first, second = self._two_hosts()
        progress = self._job.progress
        generation = progress.update().generation
        with self._down(first):
            self._job.wipe(first)
            self._job.wait(lambda: progress.generation > generation, "a commit after the loss")
            self.wipe_disk(second)

    @fault
    def restore_old_disk(self):
        host = self._host()
        self._back_up(host)
        self._job.is_whole()
        with self._down(host):
            self._restore(host)
            self._perhaps_go_on()

    @fault
    def wipe_a_witness(self, restore=None):
        """Of three members of etcd, one misses some commits, one forgets them, and the third is
        paused. The first two are a majority, and must not go on from before those commits."""
        absent, forgetful, witness = self._etcd_hosts(3)
        with contextlib.ExitStack() as pause:
            with self._cut([absent]):
                if restore:
                    self._back_up(forgetful)
                self._job.goes_on()
                self._job.crash(forgetful)
                (restore or self._job.wipe)(forgetful)
                pause.enter_context(self._paused(self._hosts.pids(witness)))
            self._job.launch(forgetful, resume=True)
            self._sleep(5, 5)

    @fault
    def restore_a_witness(self):
        self.wipe_a_witness(self._restore)

    @fault
    def roll_back_a_witness(self):
        self.wipe_a_witness(self._roll_back)

    @fault
    def roll_back_and_reboot_a_witness(self):
        def restore(host):
            self._roll_back(host)
            self._hosts.erase_marks(host)
        self.wipe_a_witness(restore)

    @fault
    def move_every_disk(self):
        """Each folder is replaced by a true copy, as when a store is taken to other hosts."""
        with self._down(*self._job.machines):
            for host in self._job.machines:
                self._back_up(host)
                self._restore(host)

    @fault
    def corrupt_blocks(self):
        """The recovery makes the client read everything. The wipe then ends the damage that no
        read came upon, which with a later loss elsewhere would be two lost copies."""
        host = self._host()
        self._corrupt(host, "blocks", places=200)
        send(self._worker(host), signal.SIGKILL)
        self._job.is_whole()
        self.wipe_disk(host)

    @fault
    def corrupt_manifest(self):
        host = self._host()
        with self._down(host):
            self._corrupt(host, "manifest*", places=self._random.choice([1, 1, 20]))

    @fault
    def power_loss(self, hosts=None):
        hosts = hosts or [self._host()]
        for host in hosts:
            self._hosts.signal(host, signal.SIGSTOP)
        for host in hosts:
            self._job.disks[host].fail()
        with self._down(*hosts):
            self._remount(*hosts)

    @fault
    def power_loss_everywhere(self):
        self.power_loss(self._job.machines)

    @fault
    def hang_disk(self):
        with self._job.disks[host := self._host()].hanging():
            del self._job.launchers[host]  # It may give up, but the job must not.
            self._job.goes_on()
        self._job.crash(host)
        self._job.launch(host)

    @fault
    def fail_disk(self):
        host = self._host()
        del self._job.launchers[host]
        self._job.expected_errors.add(f"UsageError .*/host-{host}/.*: Input/output error")
        self._job.disks[host].fail()
        self._job.goes_on()
        with self._down(host):
            self._remount(host)

    @fault
    def fill_disk(self):
        """The job may go on, or end with an error that says why."""
        with self._job.disks[self._host()].full():
            self._sleep(2, 3)
        self._job.expected_errors |= {"OutOfDisk", "JobFailed .*(space|disk)"}
        self._sleep(1, 1)
        ended = [each for each in self._job.launchers.values() if each.process.poll() is not None]
        assert all(re.search("space|disk", each.stderr[-2000:]) for each in ended)
        self.crash_everything()

    @fault
    def fail_reads_for_good(self):
        """The disk still accepts writes. Its workers must leave the job, and stay out of it."""
        job, host, marker = self._job, self._host(), self._job.folder / "reads-fail"
        job.crash(host)
        job.launch(host, wrapper=["env", f"LD_PRELOAD={TEST_PROGRAMS}/libfailing_reads.so",
                                  f"FAILING_READS={marker}", "EPOCHARRAY_NO_IO_URING=1",
                                  "ASAN_OPTIONS=verify_asan_link_order=0"])
        job.is_whole()
        marker.touch()
        others = (len(job.machines) - 1) * job.shape.workers_per_host
        job.wait(lambda: job.progress.workers == others, "a commit without the unreadable disk")
        job.goes_on()
        assert job.progress.workers == others, "an unreadable disk is back in the job"
        self.wipe_disk(host)
        marker.unlink()

    # Who belongs to the job

    @fault
    def late_starters(self):
        """All launchers start, but only one host's programs join within the start timeout. That
        host must not commit alone. As a job's first fault, this strikes a new store."""
        job, punctual, marker = self._job, self._host(), self._job.folder / "late"
        resume = bool(job.launchers)
        job.crash(*job.machines)
        marker.touch()
        epoch = job.progress.update().epoch
        late = ["sh", "-c", 'while [ -e "$0" ]; do sleep 0.1; done; exec "$@"', marker]
        for host in job.machines:
            job.launch(host, resume=resume, options=["--start-timeout", SHORT_START_TIMEOUT_S],
                       wrapper=() if host == punctual else late)
        job.wait(lambda: job.progress.epoch > epoch
                 or "Waiting for them" in job.launchers[punctual].stderr, "the start timeout")
        assert job.progress.epoch == epoch, "one machine has committed alone"
        marker.unlink()

    @fault
    def lose_machine(self, host=None):
        host = self._host() if host is None else host
        self._list_added_hosts_unless(spare=2)  # The next fault may take out another.
        self._job.crash(host)
        self._job.wipe(host)
        self._job.machines.remove(host)
        self._job.spares.append(host)

    @fault
    def lose_etcd_leader(self):
        self.lose_machine(self._job.etcd_leader())

    @fault
    def add_machine(self):
        host = self._job.spares.pop(0)
        self._job.launch(host)
        self._job.machines.append(host)
        self._added |= {host}

    def _list_added_hosts_unless(self, spare):
        """Added hosts go on only beside two listed ones. A job that lacks those advises this."""
        added = self._added & set(self._job.machines)
        if added and len(self._job.machines) - len(added) < 2 + spare:
            self.crash_everything()
            self._job.is_whole()
            self._added = frozenset()

    @fault
    def stranger(self):
        """One without the secret tries to join, and sends noise to every open port."""
        job, host = self._job, self._job.spares[0]
        with self._undisturbed():
            intruder = job.launch_without_secret(host, job.folder / "intruder")
            targets = [self._hosts.addresses[machine] for machine in job.machines]
            subprocess.run([*self._hosts.wrapper(host), sys.executable, NOISE, *targets],
                           check=True)
            self._sleep(1, 1)
            intruder.kill()
        assert not any("begin" in path.read_text() for path in job.folder.glob("intruder/*"))
        self._job.wipe(host)

    # The ledger

    @fault
    def lose_every_member(self):
        """The power fails, every member of the ledger is lost, and perhaps one machine's data too.
        The operator rebuilds the ledger, and the first try may be interrupted."""
        job = self._job
        job.crash(*job.machines)
        for host in job.machines:
            shutil.rmtree(self._hosts.member_folder(host), ignore_errors=True)
        if self._random.random() < 0.5:
            job.wipe(self._host())
        if self._random.random() < 0.5:
            job.launch(*job.machines, resume=True, rebuild=True)
            self._sleep(0, 2)
            job.crash(*job.machines)
        job.launch(*job.machines, resume=True, rebuild=True)

    # Files that are damaged under a running host

    def _then_lose_another(self, host):
        """The commits that follow promise two real copies, so another machine's disk may go."""
        self._job.is_whole()
        self.wipe_disk(self._random.choice([h for h in self._job.machines
                                            if h != host and h not in self._spared]))

    @fault
    def remove_live_folder(self):
        """A worker's, or all that the host has: the launcher's files and its member of etcd too."""
        host = self._host()
        top = self._hosts.launcher_folder(host)
        away = self._hosts.folder(host) / "away"
        self._random.choice([top, top / "worker-0"]).rename(away)
        shutil.rmtree(away)
        self._then_lose_another(host)

    @fault
    def replace_live_folder(self):
        host = self._host()
        folder, away = self._hosts.launcher_folder(host) / "worker-0", self._hosts.folder(host) / "away"
        with self._paused(self._hosts.pids(host)):
            folder.rename(away)
            subprocess.run(["cp", "--archive", away, folder], check=True)
        shutil.rmtree(away)
        self._then_lose_another(host)

    @fault
    def truncate_live_file(self):
        host = self._host()
        name = self._random.choice(["blocks", "blocks", "manifest.0", "manifest.1"])
        path = self._hosts.launcher_folder(host) / "worker-0" / name
        os.truncate(path, self._random.randrange(path.stat().st_size))
        self._then_lose_another(host)

    @fault
    def empty_blocks_file(self):
        host = self._host()
        with self._down(host):
            os.truncate(self._hosts.launcher_folder(host) / "worker-0" / "blocks", 0)
        self._then_lose_another(host)

    # Drains

    def _drain(self, hosts, meanwhile=lambda: None):
        """Their folders go as soon as the command allows it. The operator then takes them back."""
        job = self._job
        self._list_added_hosts_unless(spare=len(hosts) + 1)
        drains = {host: self._hosts.drain(host) for host in hosts}
        meanwhile()
        for host, drain in drains.items():
            if drain.wait(PATIENCE_S) != 0:
                assert re.search("its launcher has ended|no job is running", drain.stderr)
                launcher = job.launchers[host]
                wait_until(lambda it=launcher: it.workers() or it.process.poll() is not None,
                           "its next launcher", PATIENCE_S)
                self._hosts.drain(host).succeeds(PATIENCE_S)
            job.crash(host)
            job.wipe(host)
        job.goes_on()
        job.launch(*hosts, resume=True, options=["--rejoin"])

    @fault
    def drain_machines(self):
        self._drain(self._two_hosts()[:1 + (len(self._job.machines) > FEWEST_MACHINES)])

    @fault
    def crash_during_drain(self):
        pid = self._random.choice([self._job.progress.root_pid(), self._worker(), None])

        def crash():
            self._sleep(0, 1)
            self.crash_everything() if pid is None else send(pid, signal.SIGKILL)
        self._drain([self._host()], crash)

    # Sick machines

    @fault
    def lose_packets(self):
        with self._sick() as host:
            self._hosts.lose_packets(host, self._random.randint(10, 25))
            time.sleep(self._random.uniform(*SICKNESS_S))
            self._hosts.heal()

    @fault
    def narrow_link(self):
        with self._sick() as host, self._hosts.narrow_link(host, self._random.randint(5, 20)):
            time.sleep(self._random.uniform(*SICKNESS_S))

    @contextlib.contextmanager
    def _sick(self):
        """A host that has often been sick stays out for minutes, unless it is started anew."""
        host = self._random.choice([self._host, self._job.etcd_leader])()
        yield host
        self._job.goes_on()
        self._job.launchers.pop(host).kill()
        self._job.launch(host)
