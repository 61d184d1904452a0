"""What the faults are made of: picking victims, and harming them for as long as a block runs."""
import contextlib
import shutil
import signal
import subprocess
import time

from harness import send


class Means:
    def __init__(self, job, random, spared=()):
        """Faults that pick their victim at random never pick a host in `spared`."""
        self._job, self._hosts, self._random, self._spared = job, job.hosts, random, spared

    def _host(self):
        return self._two_hosts()[0]

    def _two_hosts(self):
        return self._random.sample([h for h in self._job.machines if h not in self._spared], 2)

    def _etcd_hosts(self, count):
        """A member that was killed may not have been restarted yet."""
        hosts = self._job.wait(lambda: len(found := self._job.etcd_hosts()) >= count and found,
                               f"{count} members of etcd")
        return self._random.sample(hosts, count)

    def _worker(self, host=None):
        """Workers that have found their files damaged may not have been restarted yet."""
        host = self._host() if host is None else host
        return self._random.choice(self._job.wait(lambda: self._job.workers(host), "a worker"))

    def _sleep(self, least, most):
        """In failure timeouts."""
        time.sleep(self._random.uniform(least, most) * self._job.shape.failure_timeout_s)

    def _perhaps_go_on(self):
        self._job.goes_on() if self._random.random() < 0.5 else self._sleep(0, 1.5)

    def _signal_etcd(self, host, number):
        for pid in self._job.pids(host, "etcd"):
            send(pid, number)

    def _back_up(self, host):
        disk, backup = self._hosts.folder(host), self._job.folder / "backup"
        with self._paused(self._hosts.pids(host)):  # A file may yet vanish under the copy.
            subprocess.run(["cp", "--archive", disk, backup])

    def _restore(self, host):
        self._job.wipe(host)
        self._copy_back(host)

    def _roll_back(self, host):
        """As a volume's snapshot is restored: every folder stays the very same one."""
        for path in list(self._hosts.folder(host).rglob("*")):
            if not path.is_dir():
                path.unlink()
        self._copy_back(host)

    def _copy_back(self, host):
        disk, backup = self._hosts.folder(host), self._job.folder / "backup"
        subprocess.run(["cp", "--archive", "--no-target-directory", backup, disk], check=True)
        subprocess.run(["sync", "--file-system", disk], check=True)  # A power loss may follow.
        shutil.rmtree(backup)

    def _remount(self, *hosts):
        for host in hosts:
            self._job.disks[host].unmount()
            self._job.disks[host].mount()

    def _corrupt(self, host, pattern, places):
        paths = list(self._hosts.folder(host).glob(f"*/worker-*/{pattern}"))
        assert paths, f"there is no file {pattern} to corrupt"
        for path in paths:
            used_bytes = len(path.read_bytes().rstrip(b"\0"))
            with path.open("r+b", buffering=0) as file:
                for _ in range(places if used_bytes else 0):
                    file.seek(self._random.randrange(used_bytes))
                    file.write(self._random.randbytes(4))

    @contextlib.contextmanager
    def _down(self, *hosts):
        self._job.crash(*hosts)
        yield
        self._job.launch(*hosts, resume=True)

    @contextlib.contextmanager
    def _rebooting(self, *hosts):
        with self._down(*hosts):
            for host in hosts:
                self._hosts.erase_marks(host)
            yield

    @contextlib.contextmanager
    def _paused(self, pids):
        for pid in pids:
            send(pid, signal.SIGSTOP)
        yield
        for pid in pids:
            send(pid, signal.SIGCONT)

    @contextlib.contextmanager
    def _cut(self, side, others=None):
        others = others or [host for host in self._job.machines if host not in side]
        self._hosts.cut(side, others)
        self._hosts.cut(others, side)
        yield
        self._hosts.heal()

    @contextlib.contextmanager
    def _hitting(self, pid):
        process = self._job.progress.process(pid)
        runs_before = process.hit_runs
        self._job.wait(lambda: process.hit_runs > runs_before or send(pid, signal.SIGUSR1),
                       "a run of cache hits")
        yield
        self._sleep(0.1, 0.1)
        send(pid, signal.SIGUSR2)

    @contextlib.contextmanager
    def _undisturbed(self):
        generation = self._job.progress.generation
        yield
        self._job.goes_on()
        assert self._job.progress.generation == generation, "that was no reason to abort an epoch"
