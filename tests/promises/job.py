"""A job of promise-client on pretend hosts, with the etcd that its launchers keep."""
import dataclasses
import shlex
import shutil

import check
import disks
import namespaces
import record
from harness import BUILD, EPOCHARRAY, Command, wait_until
from progress import Progress

CLIENT = BUILD / "bin" / "promise-client"
PATIENCE_S = 150

# All hosts of a job need the same words, so each host's wrapper is in a file.
THROUGH_WRAPPER = '[ ! -e "$0-$EPOCHARRAY_MACHINE" ] || . "$0-$EPOCHARRAY_MACHINE"; exec "$@"'


@dataclasses.dataclass
class Shape:
    machines: int = 5
    spares: int = 2
    racks: str = ""  # A letter for each host, the spares too.
    workers_per_host: int = 2
    threads: int = 2
    cache_mib: int = 8
    # The launcher then gets no timeouts, no --max-restarts and no --block-size.
    has_defaults: bool = False
    failure_timeout_s: float = 2
    unavailable_timeout_s: float = 120
    style: str = "loop"
    client_options: tuple = ()
    own_disks: bool = False
    tls: bool = True
    hosts: type = namespaces.Hosts

    @property
    def array_mib(self):
        return round(1.8 * self.cache_mib * self.machines * self.workers_per_host)


class Job:
    """A context manager. Its folder then holds the records, the launchers' logs and the stores."""

    def __init__(self, folder, shape):
        self.folder, self.shape = folder, shape
        self.records = folder / "records"
        self.records.mkdir(parents=True)
        self.progress = Progress(self.records)
        self._commands = []
        self.hosts = shape.hosts(shape.machines + shape.spares, folder, self._start)
        self.machines = list(range(shape.machines))  # Those that belong to the job, up or down.
        self.spares = list(range(shape.machines, shape.machines + shape.spares))
        self.launchers = {}  # Of the machines that are up.
        self.disks = {}
        self.expected_errors = set()  # Patterns of those that some fault has given a reason for.

    def __enter__(self):
        if self.shape.own_disks:
            disks.keep_mounts_to_this_process()
            self.disks = {host: disks.Disk(self.hosts.folder(host))
                          for host in self.machines + self.spares}
        self.hosts.create()
        return self

    def __exit__(self, *_):
        for host in range(len(self.hosts.addresses)):
            self.crash(host)
        for command in self._commands:
            command.process.wait()
        self.hosts.remove()
        for disk in self.disks.values():
            disk.unmount()

    def _start(self, *arguments, wrapper, env):
        host = wrapper[-1].rpartition("-")[2]
        log = self.folder / f"launcher-{len(self._commands):03}-host-{host}"
        self._commands.append(Command(log, arguments, wrapper=wrapper, env=env))
        return self._commands[-1]

    def _options(self, host, records):
        shape = self.shape
        tuning = [] if shape.has_defaults else [
            "--block-size", "16KiB", "--failure-timeout", shape.failure_timeout_s,
            "--unavailable-timeout", shape.unavailable_timeout_s, "--max-restarts", 1000]
        return ["--host", self.hosts.addresses[host], "--workers-per-host", shape.workers_per_host,
                "--threads", shape.threads, "--cache", f"{shape.cache_mib}MiB", *tuning,
                *(["--rack", shape.racks[host]] if shape.racks else []),
                *["--no-tls"] * (not shape.tls),
                "--", "sh", "-c", THROUGH_WRAPPER, self.folder / "wrapper",
                CLIENT, "--records", records, "--style", shape.style, "--seconds", 10**6,
                "--stop-file", self.folder / "stop", "--array-mib", shape.array_mib,
                *shape.client_options]

    def launch(self, *hosts, resume=False, rebuild=False, options=(), wrapper=()):
        """`options` are the launcher's, and `wrapper` is a command that starts the client."""
        for host in hosts:
            arguments = ["--resume"] * resume + ["--rebuild-ledger"] * rebuild + [*options]
            arguments += self._options(host, self.records)
            (self.folder / f"wrapper-{self.hosts.addresses[host]}").write_text(
                f'set -- {shlex.join(map(str, wrapper))} "$@"')
            self.launchers[host] = self.hosts.launch(host, *arguments, among=self.machines)

    def launch_without_secret(self, host, records):
        guess = self.folder / "guess"
        guess.write_text("0" * 64)
        guess.chmod(0o600)
        return self._start(
            "run", "--hosts", ",".join(self.hosts.addresses[other] for other in self.machines),
            "--dir", self.hosts.folder(host), "--secret-file", guess, *self._options(host, records),
            wrapper=self.hosts.wrapper(host), env=None)

    def crash(self, *hosts):
        for host in hosts:
            self.launchers.pop(host, None)
        self.hosts.crash(*hosts)

    def wipe(self, host):
        for folder in self.hosts.folder(host).glob("*"):
            shutil.rmtree(folder)

    def pids(self, host, program):
        return self.hosts.pids(host, program)

    def workers(self, host):
        return self.pids(host, CLIENT.name)

    def host_of(self, pid):
        return next(host for host in self.launchers if pid in self.hosts.pids(host))

    def etcd_hosts(self):
        return [host for host in self.launchers if self.pids(host, "etcd")]

    def etcd_leader(self):
        return self.wait(lambda: list(filter(self.hosts.leads_etcd, self.etcd_hosts())), "a leader")[0]

    def wait(self, condition, what):
        """No launcher may end meanwhile."""
        def holds():
            self.progress.update()
            for host, launcher in self.launchers.items():
                assert launcher.process.poll() is None, (
                    f"the launcher of host {host} ended with {launcher.process.returncode}, while "
                    f"waiting for {what}:\n{launcher.stderr[-1500:]}")
            return condition()
        return wait_until(holds, what, PATIENCE_S)

    def goes_on(self):
        """Waits for a commit whose attempt began after this call."""
        wanted = self.progress.update().epoch + 3
        self.wait(lambda: self.progress.epoch >= wanted, "the job to go on")

    def is_whole(self):
        """Waits for such a commit by all workers of all machines."""
        self.goes_on()
        everyone = len(self.machines) * self.shape.workers_per_host
        self.wait(lambda: self.progress.workers == everyone, f"a commit by {everyone} workers")

    def ask_to_end(self):
        """The next epoch to begin agrees on it, and one more reads everything."""
        (self.folder / "stop").touch()

    def finish(self):
        """Ends the job, and checks the store and the records."""
        self.ask_to_end()
        for launcher in self.launchers.values():
            launcher.succeeds(PATIENCE_S)
        self._verify_store()
        return self.verdict()

    def verdict(self):
        return check.check(record.load([self.records]), expected_errors=self.expected_errors)

    def _verify_store(self):
        """The client reads one copy of each block. This reads both."""
        for launcher in self.hosts.launch_all(
                "--workers-per-host", self.shape.workers_per_host, "--cache", "16MiB", "--",
                EPOCHARRAY, "verify", "--json", among=self.machines).values():
            launcher.succeeds(PATIENCE_S)
