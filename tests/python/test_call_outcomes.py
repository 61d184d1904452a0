"""A science call uses each of its arguments, and never returns as a success if it has failed."""

import os
import re
import subprocess
import sys

import h5py
import numpy as np
import pytest

from harness import BUILD
from test_expansion import MATTER, RADIATION, write_pair, write_wave

sys.path.insert(0, str(BUILD / "python"))
ea = pytest.importorskip("epocharray")

SMALL = {"workers": 1, "threads": 1, "cache": "16MiB", "quiet": True}
BEGINNING = f"""
import os, signal, threading, time
import numpy as np, epocharray as ea
points = np.random.default_rng(1).random((50, 3))
small = {SMALL}
"""


def output_of(program, folder):
    return subprocess.run(
        [sys.executable, "-c", BEGINNING + program],
        cwd=folder,
        check=True,
        text=True,
        env=os.environ | {"PYTHONPATH": str(BUILD / "python")},
        stdout=subprocess.PIPE,
        timeout=300,
    ).stdout


def test_a_failure_is_raised_although_sigchld_is_ignored(folder):
    program = """
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
ea.knn(points, output="near.npy", **small)
points[3] = np.nan
open("bad.csv", "w").close()
for call in lambda: ea.knn(points, output="near.npy", **small), lambda: ea.Tree("bad.csv"):
    try:
        call()
    except ea.UsageError as error:
        print("refused", "bad.csv" in str(error))
"""
    assert output_of(program, folder).splitlines() == ["refused False", "refused True"]
    assert np.load(folder / "near.npy").shape == (50,)


def test_a_killed_command_is_a_failure_although_sigchld_is_ignored(folder):
    program = """
def kill():
    while not (children := open(f"/proc/self/task/{os.getpid()}/children").read().split()):
        time.sleep(0.01)
    os.kill(int(children[0]), signal.SIGKILL)
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
threading.Thread(target=kill).start()
try:
    ea.nbody(points, steps=10**6, dt=1e-3, velocity=0, mass=1, output="end.npy", **small)
except ea.JobFailed as error:
    print(error)
"""
    assert "`epocharray nbody` was killed" in output_of(program, folder)


def test_a_call_in_a_job_refuses_the_options_of_other_calls(folder):
    program = """
job = ea.join()
calls = {"knn": {}, "match": {"radius": 0.1}, "pairs": {"edges": [0, 1]}, "fof": {"link": 0.1},
         "tree": {"name": "t"}, "nbody": {"steps": 0}}
options = {"velocity": "v", "mass": "w", "weight": "w", "keep": "w", "reference_weight": "w",
           "reference_mass": "w", "reference_velocity": "v", "reference_keep": "w"}
record = [("position", "f8", 3), ("w", "f8"), ("v", "f8", 3)]
job.phase("store", lambda phase: job.array("p", 50, record))
for call, needed in calls.items():
    for option, value in options.items():
        try:
            getattr(ea, call)(job, "p", **needed, **{option: value, "no_such": 1}, quiet=True)
        except TypeError as error:
            if "`no_such`" in str(error):
                print(call, option)
job.leave()
"""
    # The error names the first keyword that is left over, so these are the ones that were taken.
    assert set(output_of(program, folder).splitlines()) == {
        "knn keep",
        "knn reference_keep",
        "match keep",
        "match reference_keep",
        "pairs weight",
        "pairs reference_weight",
        "fof velocity",
        "fof mass",
        "tree velocity",
        "tree mass",
        "tree weight",
        "nbody velocity",
        "nbody mass",
        "nbody keep",
    }


@pytest.mark.parametrize("kind", [bool, object])
def test_weights_may_be_flags(kind):
    flags = np.array([True, True, False, True]).astype(kind)
    assert ea.pairs(np.eye(4, 3), [0, 2], weight=flags, quiet=True) == [3]


def test_the_advice_on_radiation_works_in_python(folder):
    write_wave(folder / "ics.hdf5", {"OmegaLambda": 1 - MATTER - RADIATION})
    options = {"dt": 0.1, "softening": 1, "output": folder / "out.hdf5", **SMALL}
    with pytest.raises(ea.UsageError) as refusal:
        ea.nbody(folder / "ics.hdf5", **options)
    advised = re.search(r"`cosmology='(.*?)'`", str(refusal.value))[1]
    for given in advised, {"Or": RADIATION}:
        ea.nbody(folder / "ics.hdf5", cosmology=given, **options)
        with h5py.File(folder / "out.hdf5") as file:
            assert file["Header"].attrs["Omega_r"] == RADIATION


def test_haloes_of_bodies_in_memory_have_peculiar_velocities(folder):
    write_pair(folder / "in.hdf5", a=0.25)
    bodies = ea.nbody(folder / "in.hdf5", steps=0, **SMALL).bodies
    haloes = ea.fof(bodies, link=1, quiet=True).catalogue
    assert haloes["velocity"][0, 0].to_value("km/s") == pytest.approx(100)


def test_of_velocities_that_are_given_as_values_only_the_stored_ones_are_converted(folder):
    write_pair(folder / "in.hdf5", a=0.25)

    def speed(points, velocity):
        return ea.fof(points, 1, velocity=velocity, quiet=True).catalogue["velocity"][0, 0]

    with h5py.File(folder / "in.hdf5") as file:
        kind = file["PartType1"]
        assert speed(kind["Coordinates"], kind["Velocities"]) == pytest.approx(100)
        assert speed(kind, kind["Velocities"][:]) == pytest.approx(100)
        for points in kind, kind["Coordinates"]:
            assert speed(points, np.array([[7.0, 0, 0]] * 2)) == 7
