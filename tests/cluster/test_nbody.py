"""`epocharray nbody` against NumPy, Kepler and the conservation laws."""
import signal
from pathlib import Path

import numpy as np
import pytest

from harness import CORES, EPOCHARRAY, settings_of

BODY = [("position", "<f8", (3,)), ("velocity", "<f4", (3,)), ("mass", "<f4")]
SMALL_CLUSTER = ("--workers", 3, "--cache", "16MiB", "--threads", 1)


@pytest.fixture
def nbody(start, folder):
    """Gives the final points, and the command's figures."""
    def run(points, *options, cluster=SMALL_CLUSTER):
        np.save(folder / "in.npy", points)
        command = start("nbody", "in.npy", "-o", "out.npy", "--json", *options, *cluster)
        command.succeeds(timeout_s=900)
        return np.load(folder / "out.npy"), command.result()
    return run


@pytest.fixture
def generate(start, folder):
    def run(distribution, count):
        start("generate", distribution, "-n", count, "-o", "made.npy", *SMALL_CLUSTER).succeeds()
        return np.load(folder / "made.npy")
    return run


def at_rest(positions):
    points = np.zeros(len(positions), BODY)
    points["position"] = positions
    points["mass"] = 1 / max(len(points), 1)
    return points


def direct_accelerations(points, rows, softening):
    x, y, z = np.ascontiguousarray(points["position"].T)
    mass = points["mass"].astype("f8")
    result = []
    for row in rows:
        toward = x - x[row], y - y[row], z - z[row]
        squared = sum(part * part for part in toward) + softening**2
        squared[squared == 0] = np.inf
        pull = mass / (squared * np.sqrt(squared))
        result.append([(pull * part).sum() for part in toward])
    return np.array(result)


def force_errors(nbody, positions, softening, *options, **cluster):
    """One step, too short to move anything, leaves dt times the acceleration as the velocity."""
    points, dt = at_rest(positions), 2.0**-80
    moved, _ = nbody(points, "--dt", dt, "--softening", softening, *options, **cluster)
    np.testing.assert_array_equal(moved["id"], np.arange(len(points)))
    rows = np.random.default_rng(1).choice(len(points), 1000, replace=False)
    exact = direct_accelerations(points, rows, softening)
    miss = moved["velocity"][rows].astype("f8") / dt - exact
    errors = np.linalg.norm(miss, axis=1) / np.linalg.norm(exact, axis=1)
    rms = np.sqrt(np.mean(errors**2))
    print(f"rms error {rms:.2e}, 99th percentile {np.percentile(errors, 99):.2e}")
    return rms


def test_forces_on_more_points_than_the_caches_hold(nbody, generate):
    assert force_errors(nbody, generate("clustered", 800_000)["position"], 1e-6) <= 1e-3


def test_the_accuracy_setting(nbody, generate):
    positions = generate("plummer", 30_000)["position"]
    assert force_errors(nbody, positions, 0.02, "--accuracy", 1e-4) <= 1e-4


def test_narrower_vectors_round_differently(nbody, start, monkeypatch):
    points = at_rest(np.random.default_rng(5).random((3000, 3)))
    widest = nbody(points, "--dt", 1e-3)[0]["velocity"]
    monkeypatch.setenv("EPOCHARRAY_VECTOR_BITS", "128")
    plain = nbody(points, "--dt", 1e-3)[0]["velocity"]
    assert np.linalg.norm(plain - widest) < 2e-3 * np.linalg.norm(widest)
    if "avx2" in Path("/proc/cpuinfo").read_text():
        assert not np.array_equal(plain, widest)

    monkeypatch.setenv("EPOCHARRAY_VECTOR_BITS", "avx2")
    refused = start("nbody", "in.npy", "-o", "other.npy", "--dt", 1e-3, *SMALL_CLUSTER)
    assert refused.wait() != 0
    assert "EPOCHARRAY_VECTOR_BITS must be 128, 256 or 512" in refused.cause


@pytest.mark.skipif("avx2" not in Path("/proc/cpuinfo").read_text(), reason="needs two widths")
def test_mixed_processors_round_like_the_oldest(start, folder):
    np.save(folder / "in.npy", at_rest(np.random.default_rng(5).random((60_000, 3))))

    def velocities(narrow):
        wrapper = (f'case $EPOCHARRAY_WORKER in {narrow}) export EPOCHARRAY_VECTOR_BITS=128;; '
                   'esac; exec "$@"')
        start("run", *SMALL_CLUSTER, "--", "sh", "-c", wrapper, "sh", EPOCHARRAY, "nbody",
              "in.npy", "--dt", 1e-3, "--steps", 2, "-o", "out.npy").succeeds()
        return np.load(folder / "out.npy")["velocity"]

    np.testing.assert_array_equal(velocities("2"), velocities("*"))


@pytest.mark.parametrize("shape", ["line", "15 orders of magnitude"])
def test_degenerate_shapes(nbody, shape):
    random = np.random.default_rng(2)
    along = random.random((100_000, 1))
    positions = along * [1, 2, 0] if shape == "line" else \
        10**(-15 * along) * random.normal(size=(len(along), 3))
    assert force_errors(nbody, positions, 0) <= 1e-3


def test_two_clumps_far_apart(nbody):
    positions = np.random.default_rng(0).random((27_000, 3))
    positions[9000:] += 1e10
    assert force_errors(nbody, positions, 0.01) <= 1e-3


def test_half_of_the_points_where_the_pulls_of_the_others_cancel(nbody):
    positions = np.random.default_rng(0).random((27_000, 3))
    positions[13_500:] = 0.5
    two_workers = ("--workers", 2, "--threads", 1)
    assert force_errors(nbody, positions, 0, "--accuracy", 0.1, cluster=two_workers) <= 0.1


@pytest.mark.parametrize("size, advice", [(1e26, "too small"), (1e-30, "too large")])
def test_forces_that_float32_cannot_hold_are_refused(start, folder, size, advice):
    np.save(folder / "in.npy", at_rest(size * np.random.default_rng(0).random((1000, 3))))
    command = start("nbody", "in.npy", "--dt", 1, "-o", "out.npy", *SMALL_CLUSTER)
    assert command.wait() != 0
    assert f"{advice} for float32" in command.stderr
    assert not (folder / "out.npy").exists()


@pytest.mark.parametrize("count", [0, 1, 2_000_000])
def test_points_at_one_place_move_freely(nbody, count):
    points = at_rest(np.full((count, 3), 0.3))
    points["velocity"] = [1, 0, 0]
    moved, figures = nbody(points, "--steps", 2, "--dt", 0.25, "--softening", 0.1)
    np.testing.assert_allclose(moved["position"], points["position"] + [0.5, 0, 0], rtol=1e-15)
    np.testing.assert_array_equal(moved["velocity"], points["velocity"])
    pairs = count * (count - 1) / 2
    assert figures["last"]["potential"] == pytest.approx(-pairs / max(count, 1)**2 / 0.1, rel=1e-3)


def test_two_bodies_go_half_way_round_their_circle(nbody):
    points = np.array([((1, 0, 0), (0, 1, 0), 4), ((-1, 0, 0), (0, -1, 0), 4)], BODY)
    moved, figures = nbody(points, "--steps", 30, "--dt", np.pi / 30, "--accuracy", 1e-5)
    np.testing.assert_allclose(moved["position"], -points["position"], atol=0.015)
    np.testing.assert_allclose(moved["velocity"], -points["velocity"], atol=0.015)
    assert figures["first"]["energy"] == pytest.approx(-4, rel=1e-5)
    assert figures["last"]["angular_momentum"] == pytest.approx([0, 0, 8], abs=1e-4)


def test_a_plummer_sphere_stays_in_equilibrium_and_keeps_its_energy(nbody, generate):
    points = generate("plummer", 100_000)
    moved, figures = nbody(points, "--steps", 200, "--dt", 1 / 64, "--softening", 0.02,
                           cluster=("--workers", min(CORES, 4), "--cache", "64MiB", "--threads", 1))
    first, last = figures["first"], figures["last"]
    print(figures)
    assert first["energy"] == pytest.approx(-0.25, rel=0.02)
    assert figures["worst_energy_change"] <= 1e-3
    assert 2 * last["kinetic"] / -last["potential"] == pytest.approx(1, rel=0.02)
    assert last["momentum"] == pytest.approx(first["momentum"], abs=1e-4)

    def mass_radii(of):
        from_centre = of["position"] - np.median(of["position"], axis=0)
        return np.percentile(np.linalg.norm(from_centre, axis=1), [10, 50, 90])
    np.testing.assert_allclose(mass_radii(moved), mass_radii(points), rtol=0.03)
    assert np.median(np.linalg.norm(moved["position"] - points["position"], axis=1)) > 0.5


def test_a_killed_machine_changes_no_bit_of_the_result(nbody, generate, start, folder):
    options = ("--steps", 12, "--dt", 1 / 64, "--softening", 0.02, "--workers", 4, "--machines", 4,
               "--cache", "32MiB", "--threads", 1)
    expected, _ = nbody(generate("plummer", 200_000), *options, cluster=())
    command = start("nbody", "in.npy", "-o", "again.npy", *options)
    command.wait_for_output("step 3,")
    command.signal_machine(settings_of(command.workers()[1])["machine"], signal.SIGKILL)
    command.succeeds()
    assert "restarting it" in command.stderr
    np.testing.assert_array_equal(np.load(folder / "again.npy"), expected)


@pytest.mark.parametrize("source", ["in.npy", "stored"])
def test_nor_does_a_cluster_that_shrinks_before_the_bodies_are_loaded(generate, start, folder, source):
    np.save(folder / "in.npy", generate("plummer", 40_000))
    cluster = ("--workers", 1, "--cache", "64MiB")
    run = ("nbody", source, "--steps", 0, "--forces", "--softening", 0.02, *cluster, "--dir", "store")
    start("import", "in.npy", "stored", *cluster, "--dir", "store").succeeds()
    start(*run, "--threads", 4, "-o", "clean.npy").succeeds()
    assert start(*run, "--threads", 4, "-o", "later/out.npy").wait() == 2  # At the trial of its output.
    (folder / "later").mkdir()
    start(*run, "--threads", 1, "-o", "later/out.npy", "--resume").succeeds()
    np.testing.assert_array_equal(np.load(folder / "later/out.npy"), np.load(folder / "clean.npy"))


@pytest.mark.parametrize("command, other", [
    (("nbody", "in.npy", "--dt", 1), ("nbody", "in.npy", "--dt", 2)),
    (("knn", "in.npy"), ("knn", "other.npy"))])
def test_a_run_is_not_resumed_with_other_inputs_or_settings(start, folder, command, other):
    for seed, name in enumerate(("in.npy", "other.npy")):
        np.save(folder / name, np.random.default_rng(seed).random((100, 3)))
    options = ("-o", "out.npy", "--dir", "store", "--resume", *SMALL_CLUSTER)
    start(*command, *options).succeeds()
    refused = start(*other, *options)
    assert refused.wait() == 2 and "the run that it continues" in refused.stderr
    start(*command, *options).succeeds()


def test_a_resumed_run_does_not_claim_an_output_that_is_gone(start, folder):
    np.save(folder / "in.npy", np.random.default_rng(1).random((100, 3)))
    command = ("knn", "in.npy", "-o", "out.npy", "--dir", "store", "--resume", *SMALL_CLUSTER)
    start(*command).succeeds()
    (folder / "out.npy").unlink()
    again = start(*command)
    assert again.wait() == 2 and "out.npy: the run that this one continues wrote it" in again.stderr


@pytest.mark.parametrize("field, value", [("position", np.nan), ("velocity", np.inf), ("mass", -1)])
def test_a_bad_row_is_named_and_leaves_nothing(start, folder, field, value):
    points = at_rest(np.random.default_rng(3).random((5000, 3)))
    points[field][4321] = value
    np.save(folder / "bad.npy", points)
    command = start("nbody", "bad.npy", "--dt", 1, "-o", "out.npy", *SMALL_CLUSTER)
    assert command.wait() == 2
    assert "bad.npy: row 4321" in command.stderr
    assert not list(folder.glob("out.npy*"))


@pytest.mark.parametrize("options, complaint", [
    ((), "--dt"), (("--dt", 1, "--accuracy", 0), "accuracy"), (("--dt", 1, "--softening", -1), "softening")])
def test_bad_settings_are_refused(start, folder, options, complaint):
    np.save(folder / "in.npy", np.zeros((3, 3)))
    command = start("nbody", "in.npy", *options, *SMALL_CLUSTER)
    assert command.wait() == 2
    assert complaint in command.stderr
