#!/usr/bin/python3
"""Runs a command with a checkpoint after nearly every commit, goes on from a sample of those with
other numbers of workers, and compares the outputs' bytes.

Usage: every_checkpoint.py FOLDER SAMPLES COMMAND..., with full paths for the inputs only."""
import pathlib
import random
import re
import shutil
import subprocess
import sys

import h5py

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "cluster"))
from harness import EPOCHARRAY  # noqa: E402

FOLDER, SAMPLES, COMMAND = pathlib.Path(sys.argv[1]).resolve(), int(sys.argv[2]), sys.argv[3:]


def contents(file):
    if file.suffix != ".h5":
        return file.read_bytes()
    with h5py.File(file) as opened:
        names = []
        opened.visit(names.append)
        return {name: opened[name][()].tobytes() for name in names
                if isinstance(opened[name], h5py.Dataset)}


def run(*options):
    """The process, and the outputs. Those of the run before stay, as they do after a crash."""
    words = [EPOCHARRAY, *COMMAND, "--dir", FOLDER / "store", *map(str, options)]
    done = subprocess.run(words, cwd=FOLDER / "out", capture_output=True, text=True, timeout=300)
    shutil.rmtree(FOLDER / "store")
    return done, {file.name: contents(file) for file in FOLDER.glob("out/*")}


def goes_on_right(epoch, expected):
    draw = random.Random(epoch)
    shape = ["--workers", draw.randint(1, 5), "--threads", draw.randint(1, 2),
             "--cache", draw.choice(["16MiB", "64MiB"])]
    done, outputs = run("--from", f"{FOLDER}/ckpt@{epoch}", "--resume", *shape)
    is_right = done.returncode == 0 and outputs == expected
    if not is_right:
        print("BROKEN:", epoch, *shape, done.returncode, list(outputs), done.stderr[-300:])
    return is_right


def main():
    (FOLDER / "out").mkdir(parents=True)
    first, expected = run("--workers", 3, "--threads", 1, "--cache", "16MiB",
                          "--checkpoint", FOLDER / "ckpt", "--checkpoint-every", "1ms",
                          "--keep-checkpoints", 1000, "--save-interval", "20ms")
    assert first.returncode == 0, first.stderr
    epochs = sorted(set(map(int, re.findall(r"@(\d+) is saved", first.stderr))))
    sample = random.Random(0).sample(epochs, min(SAMPLES, len(epochs)))
    right = sum(goes_on_right(epoch, expected) for epoch in sorted(sample, reverse=True))
    print(f"{COMMAND[0]}: {right} of {len(sample)} are right, among {len(epochs)} checkpoints")
    return right != len(sample)


if __name__ == "__main__":
    sys.exit(main())
