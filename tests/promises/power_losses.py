#!/usr/bin/python3
"""Cuts the power of a job on one host, whose ledger is a folder and not etcd. It needs root.

    tests/promises/power_losses.py --folder /dev/shm/power --losses 100

After each loss the job is resumed, and in the end its records are checked and its store verified.
"""
import argparse
import pathlib
import random
import shutil
import signal
import sys
import time

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "cluster"))

import check
import disks
import record
from harness import Command, children, send, wait_until
from job import CLIENT, PATIENCE_S
from progress import Progress


def launch(folder, number):
    return Command(folder / f"launcher-{number:03}", [
        "run", "--dir", folder / "disk/store", "--workers", 4, "--machines", 2, "--threads", 2,
        "--cache", "8MiB", "--block-size", "16KiB", "--failure-timeout", 1, "--resume", "--",
        CLIENT, "--records", folder / "records", "--style", "phases", "--seconds", 10**6,
        "--stop-file", folder / "stop", "--array-mib", 58])


def wait_for_a_commit(launcher, progress):
    wanted = progress.update().epoch + 2

    def is_there():
        assert launcher.process.poll() is None, launcher.stderr[-1500:]
        return progress.update().epoch >= wanted
    wait_until(is_there, "a commit", PATIENCE_S)


def cut_power(launcher, disk):
    """The processes stop first: in a real power loss none lives to see its disk fail."""
    launcher.process.send_signal(signal.SIGSTOP)
    for pid in children(launcher.process.pid):
        send(pid, signal.SIGSTOP)
    disk.fail()


def torment(folder, disk, losses, dice):
    progress = Progress(folder / "records")
    for number in range(losses):
        launcher = launch(folder, number)
        try:
            if dice.random() < 0.8:  # Otherwise it strikes during the start.
                wait_for_a_commit(launcher, progress)
            time.sleep(dice.uniform(0, 0.2))
            cut_power(launcher, disk)
        finally:
            launcher.kill()
        disk.unmount()
        disk.mount()
    (folder / "stop").touch()
    launch(folder, losses).succeeds(PATIENCE_S)
    Command(folder / "verify", ["verify", "--dir", folder / "disk/store"]).succeeds(PATIENCE_S)


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--folder", type=pathlib.Path, required=True, help="a new one")
    parser.add_argument("--losses", type=int, default=100)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    folder = arguments.folder.resolve()
    (folder / "records").mkdir(parents=True)
    disks.keep_mounts_to_this_process()
    disk = disks.Disk(folder / "disk")
    torment(folder, disk, arguments.losses, random.Random(arguments.seed))
    disk.unmount()
    verdict = check.check(record.load([folder / "records"]))
    print(verdict)
    if verdict.breaches:
        return 1
    shutil.rmtree(folder)
    return 0


if __name__ == "__main__":
    sys.exit(main())
