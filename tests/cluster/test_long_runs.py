"""`epocharray nbody` as a long run: snapshots, chosen steps, time across runs, and resuming."""
import json
import signal

import h5py
import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from harness import settings_of, wait_until

BODY = [("position", "<f8", (3,)), ("velocity", "<f4", (3,)), ("mass", "<f4")]
CLUSTER = ("--workers", 3, "--machines", 3, "--cache", "16MiB", "--threads", 1)
STORE = ("--dir", "store", "--resume")
STEPS = ("--dt", 1 / 64, "--softening", 0.02)
# Up to 16,384 bodies take their steps in one thread's memory, and more in passes over the store.
IN_MEMORY, IN_PASSES = 2000, 40_000


@pytest.fixture
def nbody(start):
    return lambda *options: start("nbody", *options, "--json", *CLUSTER)


@pytest.fixture
def sphere(start):
    def make(count):
        start("generate", "plummer", "-n", count, "-o", "in.npy", *CLUSTER).succeeds()
        return "in.npy"
    return make


@pytest.fixture
def ellipse(folder):
    """A Kepler orbit of eccentricity 0.9 and period 2 pi, from its farthest point."""
    speed = np.sqrt(0.1 / 1.9)
    np.save(folder / "in.npy", np.array([((0.95, 0, 0), (0, speed / 2, 0), 0.5),
                                         ((-0.95, 0, 0), (0, -speed / 2, 0), 0.5)], BODY))
    return "in.npy"


def steps_reported(command):
    return [int(line.split("step ")[1].split(",")[0]) for line in command.stdout.splitlines()
            if "] step " in line or line.startswith("step ")]


@pytest.mark.parametrize("count", [IN_MEMORY, IN_PASSES])
def test_a_snapshot_is_what_a_run_to_that_step_ends_with(nbody, sphere, folder, count):
    command = nbody(sphere(count), *STEPS, "--steps", 5, "--snapshot-every", 2, "-o", "run.npy").succeeds()
    assert steps_reported(command) == list(range(6))
    assert sorted(path.name for path in folder.glob("run*.npy*")) == ["run.npy", "run_000002.npy", "run_000004.npy"]
    short = nbody("in.npy", *STEPS, "--steps", 2, "-o", "short.npy").succeeds().result()
    assert (folder / "short.npy").read_bytes() == (folder / "run_000002.npy").read_bytes()

    # With velocities half a step behind, the snapshot would not have the run's energy.
    again = nbody("run_000002.npy", *STEPS, "--steps", 0).succeeds().result()["first"]
    assert again["time"] == 2 / 64
    assert again["kinetic"] == pytest.approx(short["last"]["kinetic"], rel=1e-7)
    refused = nbody("run_000002.npy", *STEPS, "--steps", 9, "--snapshot-every", 2, "-o", "run.npy")
    assert refused.wait() == 2 and "would replace this input" in refused.stderr


@pytest.mark.parametrize("extension", ["h5", "fits", "csv"])
def test_time_goes_on_across_runs(nbody, ellipse, extension):
    nbody(ellipse, "--dt", 0.1, "--steps", 3, "-o", f"a.{extension}").succeeds()
    second = nbody(f"a.{extension}", "--dt", 0.1, "--until", 0.55, "-o", f"b.{extension}").succeeds().result()
    assert second["first"]["time"] == pytest.approx(0.3)
    assert (second["last"]["step"], second["last"]["time"]) == (3, 0.55)
    back = nbody(f"b.{extension}", "--steps", 11, "--until", 0).succeeds().result()["last"]
    assert (back["step"], back["time"], back["dt"]) == (11, 0, pytest.approx(-0.05))


def test_a_run_from_a_csv_output_takes_its_velocities_and_not_the_copied_ones(nbody, folder):
    (folder / "in.csv").write_text("x,y,z,vx,vy,vz,mass\n0,0,0,9,9,9,1\n1,0,0,9,9,9,1\n")
    first = nbody("in.csv", "--velocity", 0, *STEPS, "-o", "out.csv").succeeds().result()
    second = nbody("out.csv", *STEPS, "--steps", 0).succeeds().result()
    assert second["first"]["kinetic"] == pytest.approx(first["last"]["kinetic"])


def test_chosen_steps_follow_an_eccentric_orbit_better_than_as_many_equal_ones(nbody, ellipse, folder):
    options = ("--until", 2 * np.pi, "--softening", 0.001, "--accuracy", 1e-5)
    chosen = nbody(ellipse, *options, "-o", "out.npy").succeeds().result()
    assert chosen["last"]["time"] == 2 * np.pi
    assert_allclose(np.load(folder / "out.npy")["position"], np.load(folder / "in.npy")["position"], atol=0.005)
    equal = nbody(ellipse, *options, "--steps", chosen["last"]["step"]).succeeds().result()
    assert chosen["worst_energy_change"] < equal["worst_energy_change"] / 10

    first = nbody(ellipse, "--softening", 0.001, "--step-accuracy", 0.1).succeeds().result()["last"]
    assert first["dt"] == pytest.approx(np.sqrt(2 * 0.1 * 0.001 / (0.5 / 1.9**2)), rel=1e-3)


@pytest.mark.parametrize("count", [IN_MEMORY, IN_PASSES])
def test_a_finished_run_is_resumed_with_more_steps(nbody, sphere, start, folder, count):
    options = (sphere(count), "--softening", 0.02)
    whole = nbody(*options, "--steps", 6, "--snapshot-every", 3, "-o", "whole.npy").succeeds().result()
    nbody(*options, "--steps", 3, *STORE).succeeds()
    more = nbody(*options, "--steps", 6, "-o", "more.npy", *STORE).succeeds()
    assert steps_reported(more) == [0, 3, 4, 5, 6]
    assert more.result()["last"]["time"] == whole["last"]["time"]
    assert_array_equal(np.load(folder / "more.npy"), np.load(folder / "whole.npy"))
    run = json.loads(start("status", "--dir", "store", "--json").succeeds().stdout)["run"]
    assert run["words"].startswith("step 6 of 6, time ") and run["fraction_done"] == 1

    assert nbody(*options, "--steps", 6, "-o", "more.npy", *STORE).succeeds().result() == more.result()
    for changed, complaint in ((("--steps", 5), "past its end"),
                               (("--steps", 7, "-o", "no/folder.npy"), "no/folder.npy")):
        refused = nbody(*options, *changed, *STORE)
        assert refused.wait() == 2 and complaint in refused.stderr
    (folder / "more.npy").unlink()
    refused = nbody(*options, "--steps", 6, "-o", "more.npy", *STORE)
    assert refused.wait() == 2 and "it is gone" in refused.stderr


@pytest.mark.parametrize("victim", ["a machine", "everything"])
def test_a_failure_during_a_snapshot_leaves_no_torn_or_missing_file(nbody, sphere, folder, victim):
    options = (sphere(IN_PASSES), *STEPS, "--steps", 6, "--snapshot-every", 2)
    nbody(*options, "-o", "clean.h5").succeeds()
    command = nbody(*options, "-o", "run.h5", *STORE)
    wait_until(lambda: list(folder.glob("run_000004.h5*")), "the second snapshot")
    if victim == "a machine":
        command.signal_machine(settings_of(command.workers()[0])["machine"], signal.SIGKILL)
    else:
        command.kill()
        command = nbody(*options, "-o", "run.h5", *STORE)
    command.succeeds()
    names = ["", "_000002", "_000004", "_000006"]
    assert sorted(path.name for path in folder.glob("run*.h5*")) == [f"run{name}.h5" for name in names]
    for name in names:
        with h5py.File(folder / f"run{name}.h5") as got, h5py.File(folder / f"clean{name}.h5") as expected:
            for column in "position", "velocity":
                assert_array_equal(got[column], expected[column])


def test_twenty_thousand_steps_leave_no_more_behind_than_five_thousand(nbody, ellipse, start, folder):
    def stored():
        listing = json.loads(start("ls", "--dir", "store", "--json").succeeds().stdout)
        return len(listing["arrays"]), listing["saved_phase_bytes"]

    nbody(ellipse, "--dt", 0.001, "--steps", 5000, *STORE).succeeds()
    arrays, saved_bytes = stored()
    last = nbody(ellipse, "--dt", 0.001, "--steps", 20_000, *STORE).succeeds().result()["last"]
    assert last["time"] == 20 and abs(last["energy_change"]) < 1e-3
    assert stored() == (arrays, pytest.approx(saved_bytes, abs=100))


@pytest.mark.parametrize("options, complaint", [
    (("--dt", 1, "--steps", 2, "--until", 3), "no --dt"), (("--dt", 1, "--until", -1), "lead away"),
    (("--dt", 1, "--to-redshift", 0), "a header with a cosmology"), (("--dt", 0), "--dt must be"),
    (("--dt", 1, "--snapshot-every", 1), "need an --output"), (("--softening", "1,2"), "2 lengths"),
    (("--softening", 1, "--G", 0), "give --dt")])
def test_options_that_do_not_go_together_are_refused(nbody, ellipse, options, complaint):
    command = nbody(ellipse, *options)
    assert command.wait() == 2 and complaint in command.stderr
