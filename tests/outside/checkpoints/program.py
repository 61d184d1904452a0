"""A job whose steps change three arrays at random, and a model of it. Usage: program.py SEED STEPS

Each commit has the attribute `step`, so a checkpoint says what its arrays must be."""
import sys
import zlib

import numpy as np

import epocharray as ea

NAMES = "a", "b", "c"
MAX_ROWS = 400_000
EXTENT_ROWS = 32 * 4096 // 8
KINDS = ("add", "add", "add", "scatter", "accumulate", "discard", "zeros", "resize", "resize",
         "replace", "drop", "fill", "fill", "nothing")


def place(random, rows):
    """A row up to `rows`, often on the edge of a block or an extent."""
    unit = random.choice([1, 512, EXTENT_ROWS])
    return int(random.integers(rows + 1) // unit * unit)


def change(seed, step, target):
    """Makes one step's changes, to the model or to the job."""
    for index, name in enumerate(NAMES):
        random = np.random.default_rng([seed, step, index])
        kind, size = random.choice(KINDS), target.size(name)
        is_mine = target.is_writer(int(random.integers(1000)))
        if size is not None and kind in ("drop", "replace"):
            target.drop(name)
        if size is None or kind == "replace":
            target.create(name, place(random, MAX_ROWS))
        if kind == "resize" and size is not None:
            target.resize(name, place(random, MAX_ROWS))
        if not size:
            continue
        begin = place(random, size - 1)
        rows = slice(begin, min(size, begin + place(random, 5 * EXTENT_ROWS)))
        some = np.unique(random.integers(size, size=4))
        if kind == "accumulate":
            target.accumulate(name, some if is_mine else some[:0], step + 1)
        elif kind == "fill":
            for part in target.share(name):
                target[name][part] = (np.arange(part.start, part.stop) + step) * 0x5851F42D4C957F2D
        elif is_mine and kind == "add":
            target[name][rows] = target[name][rows] + step + 1
        elif is_mine and kind in ("scatter", "zeros"):
            target[name][some if kind == "scatter" else rows] = step * (kind == "scatter")
        elif is_mine and kind == "discard":
            target.discard(name, rows)


class Model(dict):
    drop = dict.pop

    def size(self, name):
        return len(self[name]) if name in self else None

    def is_writer(self, _):
        return True

    def create(self, name, rows):
        self[name] = np.zeros(rows, "i8")

    def resize(self, name, rows):
        self[name] = np.pad(self[name][:rows], (0, max(0, rows - len(self[name]))))

    def accumulate(self, name, rows, value):
        self[name][rows] += value

    def share(self, name):
        return [slice(0, len(self[name]))]

    def discard(self, name, rows):
        self[name][rows] = 0


class InJob:
    size = Model.size

    def __init__(self, job, phase):
        self.job, self.phase = job, phase

    def __getitem__(self, name):
        return self.job[name]

    def __contains__(self, name):
        return name in self.job

    def is_writer(self, number):
        return number % self.job.size == self.job.rank

    def create(self, name, rows):
        self.job.array(name, rows, "i8")

    def drop(self, name):
        self[name].drop()

    def resize(self, name, rows):
        self[name].resize(rows)

    def accumulate(self, name, rows, value):
        self.phase.accumulate(self[name]).add(rows, value)

    def share(self, name):
        edges = np.linspace(0, len(self[name]), self.job.size + 1).astype(int)
        return [slice(*edges[self.job.rank:self.job.rank + 2])]

    def discard(self, name, rows):
        self[name].discard(rows)


def digest(arrays):
    return {name: (len(arrays[name]), zlib.crc32(arrays[name][:]))
            for name in NAMES if name in arrays}


def digests(seed, steps):
    """Of the arrays after each step."""
    model, found = Model(), []
    for step in range(steps):
        change(seed, step, model)
        found.append(digest(model))
    return found


def derive_and_check(job):
    source = job["a"]
    derived = job.array("derived", len(source), "i8")

    def check(rows):
        np.testing.assert_array_equal(derived[rows], source[rows] + 1)

    job.derive(derived, [source], lambda rows: derived.__setitem__(rows, source[rows] + 1))
    for _ in range(3):
        job.phase("check", lambda phase: phase.for_each(derived, check))
    derived.drop()


def main(seed, steps):
    job = ea.join()

    def advance(step):
        def body(phase):
            change(seed, step, InJob(job, phase))
            phase.attrs["step"] = step
        job.phase("change", body)
        print(f"saved step {step}.", flush=True)
        if step % 3 == 0 and "a" in job and len(job["a"]):
            derive_and_check(job)
        return step + 1

    job.loop("steps", 0, lambda step: step < steps, advance)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
