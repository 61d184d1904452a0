"""The box and the units that a saved tree was given, beside other inputs and in an export."""

import numpy as np
import pytest
from astropy.table import Table

STORE = ("--dir", "store", "--workers", 1, "--threads", 1, "--cache", "16MiB")
POINTS = np.random.default_rng(1).random((200, 3))


@pytest.fixture
def run(start, folder):
    """The figures of a command, or the words of its refusal."""
    Table({"position": POINTS}, units=["Mpc"]).write(folder / "open.fits")
    Table({"position": POINTS}, units=["Mpc"], meta={"BOXSIZE": 2.0}).write(folder / "two.fits")

    def run_words(words):
        command = start(*words.split(), "--json", *STORE)
        return command.cause if command.wait() == 2 else command.succeeds().result()

    return run_words


def test_a_trees_box_must_agree_with_the_other_inputs(run):
    for words in "open.fits --box 1 --name a", "open.fits --box 2 --name b":
        run("tree " + words)
    run("tree open.fits --open --name none")
    for one, other in ("a", "b"), ("a", "two.fits"), ("a", "none"):
        for points, reference in (one, other), (other, one):
            assert "Choose with --box" in run(f"pairs {points} --reference {reference} --edges 0,1")
    run("tree two.fits --box 1 --name overruled")
    counts = [
        run(f"pairs {words} --edges 0,0.3")["counts"]
        for words in (
            "a --reference b --box 1",
            "open.fits --reference a",
            "two.fits --reference overruled",
        )
    ]
    assert counts[0] == counts[1] == counts[2]


def test_the_unit_of_a_trees_box_is_not_that_of_later_lengths(run):
    run("tree open.fits --box 1000kpc --name implied")
    run("tree open.fits --box 1000 --length-unit kpc --name given")
    assert "box was given in 'kpc'" in run("pairs implied --edges 0,0.3")
    expected = run("pairs open.fits --box 1 --edges 0,0.3")["counts"]
    assert run("pairs implied --edges 0Mpc,0.3Mpc")["counts"] == expected
    assert run("pairs given --edges 0,300")["counts"] == expected


@pytest.mark.parametrize(
    "given",
    [
        "open.fits --box 1",
        "two.fits --open",
        "bodies.fits --units position=kpc",
        "sky.csv --units ra=rad,dec=rad",
    ],
)
def test_the_export_of_a_tree_gives_the_trees_answers(run, start, folder, given):
    Table(POINTS[:, :2], names=["ra", "dec"]).write(folder / "sky.csv")
    run("nbody two.fits --steps 0 --G 1 --softening 0.1 -o bodies.fits")
    run(f"tree {given} --name saved")
    start("export", "saved", "from-store.fits", *STORE).succeeds()
    start("checkpoint", "backup", *STORE[:2]).succeeds()
    start("export", "saved", "from-backup.h5", "--dir", "backup").succeeds()
    tree, *files = (
        run(f"pairs {source} --edges 0,0.9")
        for source in ("saved", "from-store.fits", "from-backup.h5")
    )
    for key in "counts", "unit", "box":
        assert [figures.get(key) for figures in files] == [tree.get(key)] * 2
