"""A long `nbody` run under faults, for the soak.

A twin takes the same steps and meets no fault. Failures must change no bit, so the two must write
the same snapshots. Each is a cluster of three pretend machines on this host.
"""
import filecmp
import re
import shutil
import signal
import subprocess

from harness import EPOCHARRAY, Command, send, settings_of, wait_until

POINTS = 17_000  # Just too many for steps in memory, so each is a pass over the store.
STEPS_BETWEEN_SAVED_STATES = 16
PATIENCE_S = 600
WATCHED = 0
KINDS = ["kill_worker", "pause_worker", "wipe_disk"]


class Run:
    def __init__(self, folder, snapshot_steps):
        self.folder, self._snapshot_steps, self._starts = folder, snapshot_steps, 0
        folder.mkdir()
        self.start()

    def start(self):
        """It takes every core that it can get, so it gives way to the soak's client."""
        self._log = self.folder / f"run-{self._starts}"
        self._starts += 1
        self.command = Command(self._log, (
            "nbody", "../in.npy", "--steps", 10**8, "--dt", 1 / 256, "--softening", 0.05,
            "--accuracy", 0.01, "-o", "out.npy", "--snapshot-every", self._snapshot_steps,
            "--dir", "store", "--resume", "--max-restarts", 1000, "--workers", 3, "--machines", 3,
            "--threads", 1, "--cache", "16MiB"), wrapper=["nice", "-n", "5"])

    def step(self):
        """The last one that it has printed since it was started."""
        assert self.command.process.poll() is None, f"nbody ended:\n{self.command.stderr[-1500:]}"
        with self._log.with_suffix(".out").open("rb") as output:
            output.seek(max(0, output.seek(0, 2) - 4096))
            return max(map(int, re.findall(rb"step (\d+),", output.read())), default=0)

    def reaches(self, step):
        wait_until(lambda: self.step() >= step, f"step {step} in {self.folder}", PATIENCE_S)

    def snapshots(self):
        return {path.name for path in self.folder.glob("out_*.npy")}


class LongNbody:
    """A context manager. Only `kill_everything` strikes worker WATCHED."""

    def __init__(self, folder, random, snapshot_steps):
        self._folder, self._random, self._snapshot_steps = folder, random, snapshot_steps
        self._compared = set()

    def __enter__(self):
        self._folder.mkdir(parents=True)
        subprocess.run([EPOCHARRAY, "generate", "plummer", "-n", str(POINTS), "-o", "in.npy"],
                       cwd=self._folder, check=True, capture_output=True)
        self.run = Run(self._folder / "with-faults", self._snapshot_steps)
        self._twin = Run(self._folder / "twin", self._snapshot_steps)
        return self

    def __exit__(self, *_):
        self.run.command.kill()
        self._twin.command.kill()

    def inflict(self, kind):
        self._goes_on()
        getattr(self, kind)()
        self._goes_on()

    def kill_worker(self):
        send(self._victim(), signal.SIGKILL)

    def pause_worker(self):
        """It wakes in a step that the others have forgotten."""
        pid = self._victim()
        send(pid, signal.SIGSTOP)
        self._goes_on()
        send(pid, signal.SIGCONT)

    def wipe_disk(self):
        pid = self._victim()
        send(pid, signal.SIGSTOP)
        shutil.rmtree(self.run.folder / settings_of(pid)["data_folder"])
        send(pid, signal.SIGKILL)

    def kill_everything(self):
        self.run.command.kill()
        self.run.start()
        self.run.reaches(1)

    def check_snapshots(self):
        """Compares those that both have written by now."""
        for name in sorted((self.run.snapshots() & self._twin.snapshots()) - self._compared):
            assert filecmp.cmp(self.run.folder / name, self._twin.folder / name, shallow=False), (
                f"WRONG ANSWER: {self.run.folder / name} differs from its twin's")
            self._compared.add(name)

    def finish(self):
        """Resumes the run once more, and checks it up to a snapshot after that."""
        self.inflict("kill_everything")
        wanted = self.run.step() // self._snapshot_steps + 1
        for run in self.run, self._twin:
            run.reaches(wanted * self._snapshot_steps + STEPS_BETWEEN_SAVED_STATES)
        self._compared.clear()  # A replay may have written some of them again.
        self.check_snapshots()
        assert len(self._compared) >= wanted, f"only {len(self._compared)} of {wanted} snapshots"
        return (f"nbody: {self.run.step()} steps; all {len(self._compared)} snapshots have the "
                "bytes of the run without faults")

    def _victim(self):
        workers = self.run.command.workers()
        return workers[self._random.choice(sorted(workers.keys() - {WATCHED}))]

    def _goes_on(self):
        self.run.reaches(self.run.step() + 2 * STEPS_BETWEEN_SAVED_STATES)
