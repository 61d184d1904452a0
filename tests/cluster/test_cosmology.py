"""`epocharray nbody` in a periodic box, and in an expanding one, against exact solutions."""
import json
import os
import re
import signal
import subprocess
import sys

import h5py
import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import zeldovich as ICS
from harness import EPOCHARRAY, ROOT, settings_of

CLUSTER = ("--workers", 3, "--machines", 3, "--cache", "32MiB", "--threads", 1)
BODY = [("position", "<f8", (3,)), ("velocity", "<f4", (3,)), ("mass", "<f4")]
BOX, START = 100, 0.02


@pytest.fixture
def nbody(start):
    return lambda *options: start("nbody", *options, "--json", *CLUSTER)


def wrapped(difference, box=BOX):
    return (difference + box / 2) % box - box / 2


def rms(values):
    return np.sqrt(np.mean(np.square(values, dtype="f8")))


def read(path):
    """Positions, and velocities as they are stored."""
    with h5py.File(path) as file:
        return file["PartType1/Coordinates"][:], file["PartType1/Velocities"][:]


def write_pancake(path, shape):
    """A plane wave whose shells cross today, on a face of the box."""
    start = (np.indices(shape).reshape(3, -1).T + 0.5) * BOX / np.array(shape)
    shift = -np.sin(2 * np.pi * start / BOX) * [1, 0, 0] * BOX / (2 * np.pi)
    ICS.write_zeldovich(path, start, shift, BOX, START)
    return start, shift


def convert_to_swift(path):
    """The same universe without h, with peculiar velocities, and with a unit of time of 1 Gyr."""
    h, gyr = ICS.LITTLE_H, 3.15576e16
    with h5py.File(path, "r+") as file:
        header = file["Header"].attrs
        for name in "Omega0", "OmegaLambda", "HubbleParam", *ICS.UNITS:
            del header[name]
        header.update({"BoxSize": [BOX / h] * 3, "MassTable": header["MassTable"] / h, "Scale-factor": [START]})
        file.create_group("Units").attrs.update({
            "Unit length in cgs (U_L)": [3.085678e24], "Unit mass in cgs (U_M)": [1.98841e43],
            "Unit time in cgs (U_t)": [gyr]})
        file.create_group("Cosmology").attrs.update({
            "Cosmological run": [1], "Omega_m": [ICS.OMEGA_M], "Omega_lambda": [1 - ICS.OMEGA_M], "h": [h]})
        speed = 1e5 * gyr / 3.085678e24
        file["PartType1/Coordinates"][:] /= h
        file["PartType1/Velocities"][:] *= np.sqrt(START) * speed
    return h, speed


def test_points_drift_through_the_faces_without_a_full_sort(nbody, start, folder):
    random = np.random.default_rng(1)
    points = np.zeros(60_000, BODY)
    box = np.array([1, 2, 0.5])
    points["position"] = random.random((len(points), 3)) * box
    points["position"][:100] = 0
    points["velocity"] = random.normal(size=(len(points), 3)) / 4 + [1, -1, 0]
    np.save(folder / "in.npy", points)
    nbody("in.npy", "--box", "1,2,0.5", "--G", 0, "--accuracy", 0.1, "--dt", 1 / 64, "--steps", 20,
          "-o", "out.npy", "--dir", "store").succeeds()
    moved = np.load(folder / "out.npy")["position"]
    assert (moved >= 0).all() and (moved < box).all()
    assert abs(wrapped(moved - points["position"] - points["velocity"].astype("f8") * 20 / 64, box)).max() < 1e-13
    phases = json.loads(start("status", "--dir", "store", "--json").succeeds().stdout)["history"]["phases"]
    assert not [phase for phase in phases if phase["phase"].startswith("settle")]
    assert [phase["epochs"] for phase in phases if phase["phase"].startswith("plan ")] == [1]


@pytest.mark.parametrize("code", ["GADGET", "SWIFT"])
def test_a_zeldovich_pancake_follows_its_exact_solution(nbody, folder, code):
    # The solution is that of even sheets, so their particles must be closer than the sheets get.
    start, shift = write_pancake(folder / "ics.hdf5", (8, 28, 28))
    end = 0.8
    h, to_stored = convert_to_swift(folder / "ics.hdf5") if code == "SWIFT" else (1, 1 / np.sqrt(end))
    figures = nbody("ics.hdf5", "--to-redshift", 1 / end - 1, "--softening", 0.5 / h, "-o", "end.hdf5").succeeds().result()
    assert figures["last"]["redshift"] == 0.25
    positions, velocities = read(folder / "end.hdf5")
    exact, exact_velocities = ICS.growth(end) * shift, end * ICS.growth_per_time(end) * shift * to_stored
    errors = (rms(wrapped(positions * h - start - exact)) / rms(exact),
              rms(velocities - exact_velocities) / rms(exact_velocities))
    print(figures, errors)
    assert max(errors) < 0.01


def write_universe(path, side, box, start):
    ICS.write_zeldovich(path, ICS.lattice(side, box), ICS.displacements(side, box, seed=1), box, start)


def test_the_longest_modes_grow_as_linear_theory_says(nbody, folder):
    def longest_modes(path):
        return np.exp(-2j * np.pi / box * read(folder / path)[0]).mean(axis=0)

    box, start = 1000, 0.1
    write_universe(folder / "ics.hdf5", 18, box, start)
    figures = nbody("ics.hdf5", "--to-redshift", 0, "--softening", 2, "-o", "today.hdf5").succeeds().result()
    grown = longest_modes("today.hdf5") / longest_modes("ics.hdf5") * ICS.growth(start)
    print(figures, grown)
    assert_allclose(abs(grown), 1, atol=0.01)
    assert figures["worst_energy_change"] < 0.005


def test_a_machine_lost_for_good_changes_no_bit_of_a_comoving_run(nbody, folder):
    write_universe(folder / "ics.hdf5", 26, 20, 0.2)
    options = ("ics.hdf5", "--steps", 20, "--softening", 0.03, "--accuracy", 0.01)
    clean = nbody(*options, "-o", "clean.hdf5").succeeds().result()
    again = nbody(*options, "-o", "again.hdf5", "--max-restarts", 0)
    again.wait_for_output("step 5,")
    again.signal_machine(settings_of(again.workers()[1])["machine"], signal.SIGKILL)
    assert again.succeeds().result()["last"]["time"] == clean["last"]["time"]
    assert "signal" in again.stderr
    assert_array_equal(read(folder / "again.hdf5"), read(folder / "clean.hdf5"))


def test_a_comoving_run_goes_on_from_its_output_and_back(nbody, folder):
    write_pancake(folder / "ics.hdf5", (8, 8, 8))
    nbody("ics.hdf5", "--to-redshift", 3, "--steps", 40, "-o", "middle.hdf5").succeeds()
    back = nbody("middle.hdf5", "--to-redshift", 1 / START - 1, "--steps", 40, "-o", "back.hdf5").succeeds().result()
    assert back["first"]["redshift"] == 3
    (positions, velocities), (first_positions, first_velocities) = read(folder / "back.hdf5"), read(folder / "ics.hdf5")
    assert abs(wrapped(positions - first_positions)).max() < 0.01
    assert rms(velocities - first_velocities) < 0.02 * rms(first_velocities)


def test_a_header_that_does_not_suit_is_refused_or_warned_of(nbody, folder):
    def with_header(*options, **changes):
        write_pancake(folder / "ics.hdf5", (4, 4, 4))
        with h5py.File(folder / "ics.hdf5", "r+") as file:
            for name, value in changes.items():
                if value is None:
                    del file["Header"].attrs[name]
                else:
                    file["Header"].attrs[name] = value
        command = nbody("ics.hdf5", *options)
        return command.wait(), command.stdout + command.stderr

    code, said = with_header("--dt", 0.1, OmegaLambda=0.0)
    assert code == 2
    assert "a flat universe, but its header has Omega_m = 0.31 and Omega_Lambda = 0" in said
    assert with_header("--steps", 0, OmegaLambda=0.0)[0] == 0
    code, said = with_header("--dt", 0.1, "--until", 1)
    assert code == 2 and "--to-redshift" in said
    code, said = with_header("--dt", 0.1, Omega0=0.5, OmegaLambda=0.5)
    assert code == 2 and "add up to Omega_m = 0.31" in said
    code, said = with_header("--dt", 0.1, "--G", 8, MassTable=[0, 1, 0, 0, 0, 0], **dict.fromkeys(ICS.UNITS))
    hubble = np.sqrt(8 * np.pi / 3 * 8 * 4**3 / BOX**3 / ICS.OMEGA_M)
    assert code == 0 and f"H0 = {hubble:.6g}, from G and the density" in said
    code, said = with_header("--dt", 0.1, "--static", "--G", 1)
    assert code == 0 and "space does not expand" in said


def test_the_tutorial_with_a_smaller_box(folder):
    page = (ROOT / "docs/cosmology.md").read_text()
    script = "".join(re.findall(r"^```sh\n(.*?)^```", page, re.DOTALL | re.MULTILINE))
    for large, small in (("--side 64 --box 100", "--side 14 --box 21.875"),
                         ("python3", f"{sys.executable} -B"), (" examples/", f" {ROOT}/examples/")):
        assert large in script
        script = script.replace(large, small)
    # The spectrum's mesh alone is eight times as large as these caches together.
    cluster = "--workers 2 --threads 1 --cache 2MiB --block-size 16KiB"
    script = re.sub(r"^epocharray (\w+)", rf"{EPOCHARRAY} \1 {cluster}", script, flags=re.MULTILINE)
    printed = subprocess.check_output(["sh", "-ec", script], cwd=folder, text=True, timeout=600,
                                      env=os.environ | {"MPLCONFIGDIR": str(folder)})
    assert all(line in printed for line in re.search(r"```text\n(.*?)```", page, re.DOTALL)[1].splitlines())
    assert 5 <= int(re.search(r"haloes hold (\d+)% of the mass", printed)[1]) <= 40
    assert (folder / "universe.png").exists()
    with h5py.File(folder / "spectrum.h5") as file:
        linear = np.interp(file["k"][0], *np.loadtxt(ROOT / "examples/cosmology/power.dat").T)
        assert 0.5 < file["power"][0] / linear < 2
