#!/usr/bin/python3
"""Times mesh, power, generate lpt and fft at two sizes, as commands and from Python.

    bench/compare/meshes.py [BUILD]

Each line has the wall and the CPU seconds of all processes. The mark is the last line: a spectrum
of 16 million points on 384^3 cells, out of core, in 8 CPU seconds.
"""
import functools
import json
import os
import pathlib
import subprocess
import sys
import tempfile
import time
from typing import Any, Callable

import h5py
import numpy as np

ROOT = pathlib.Path(__file__).resolve().parents[2]
BUILD = pathlib.Path(sys.argv[1] if len(sys.argv) > 1 else ROOT / "build").resolve()
sys.path.insert(0, str(BUILD / "python"))
import epocharray as ea  # noqa: E402

MARK_CPU_SECONDS = 8
SMALL_CACHES: dict[str, Any] = {"workers": 4, "threads": 1, "cache": "48MiB"}
LPT: dict[str, Any] = {"box": 500, "redshift": 49, "cosmology": "Om=0.31,h=0.68",
                       "power": ROOT / "examples/cosmology/power.dat", "output": "ics.hdf5"}
TRANSFORM = """
import sys, epocharray as ea
job, cells = ea.join(), int(sys.argv[1])
waves = ea.fft(job, ea.deposit(job, "random.npy", cells, box=1), real=True)
def check(phase):
    assert abs(waves[0, 0, 0] / int(sys.argv[2]) - 1) < 1e-9
job.phase("check", check)
"""


def timed(name: str, work: Callable[[], Any]) -> tuple[Any, float]:
    began, cpu_before = time.monotonic(), sum(os.times()[:4])
    result = work()
    cpu_seconds = sum(os.times()[:4]) - cpu_before
    print(f"{name:34}{time.monotonic() - began:6.2f} s{cpu_seconds:7.2f} CPU-s", flush=True)
    return result, cpu_seconds


def run(*words: Any, program: tuple[Any, ...] = (), **options: Any) -> Any:
    flags = [f"--{name}={value}" for name, value in options.items()]
    said = subprocess.run([BUILD / "bin/epocharray", *words, *flags, *map(str, program)],
                          env=os.environ | {"PYTHONPATH": str(BUILD / "python")}, check=True,
                          capture_output=True, text=True).stdout
    return json.loads(said.splitlines()[-1]) if "--json" in words else None


def measure(points: int, cells: int, side: int) -> float:
    """Returns the CPU seconds of the spectrum with small caches."""
    print(f"{points} points, {cells}^3 cells, {side}^3 particles; 4 caches of 48MiB")
    positions = np.random.default_rng(points).random((points, 3))
    np.save("random.npy", positions)
    run("generate", "clustered", points=points, output="clustered.npy")
    in_box: dict[str, Any] = {"box": 1, "cells": cells}
    spectrum = functools.partial(run, "power", "--json", **in_box)
    found, cpu_seconds = timed("power", lambda: spectrum("random.npy", **SMALL_CACHES))
    assert abs(np.mean(found["power"][20:30]) * points - 1) < 0.03
    assert timed("power, default cluster", lambda: spectrum("random.npy"))[0] == found
    timed("power, clustered", lambda: spectrum("clustered.npy", **SMALL_CACHES))
    in_python = timed("ea.power, from memory",
                      lambda: ea.power(positions, quiet=True, **in_box, **SMALL_CACHES))[0]
    assert in_python.power.tolist() == found["power"]
    timed("mesh", lambda: run("mesh", "random.npy", output="mesh.h5", **in_box, **SMALL_CACHES))
    mesh = timed("ea.deposit, in memory",
                 lambda: ea.deposit(positions, quiet=True, **in_box, **SMALL_CACHES))[0]
    with h5py.File("mesh.h5") as file:
        assert abs(mesh.sum() / points - 1) < 1e-9 and np.array_equal(file["mass"], mesh)
    program = ("--", sys.executable, "-c", TRANSFORM, cells, points)
    timed("ea.deposit and ea.fft, in a job", lambda: run("run", program=program, **SMALL_CACHES))
    timed("generate lpt", lambda: run("generate", "lpt", side=side, **LPT, **SMALL_CACHES))
    timed("ea.generate_lpt", lambda: ea.generate_lpt(side=side, quiet=True, **LPT, **SMALL_CACHES))
    return cpu_seconds


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="epocharray-") as folder:
        os.chdir(folder)
        measure(1_600_000, 180, 120)
        cpu_seconds = measure(16_000_000, 384, 256)
    verdict = "met" if cpu_seconds <= MARK_CPU_SECONDS else "missed"
    print(f"the mark of {MARK_CPU_SECONDS} is {verdict}: {cpu_seconds:.2f} CPU seconds")


if __name__ == "__main__":
    main()
