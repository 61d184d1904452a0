"""An option that a command can't honour is refused, and never passed over."""

import pytest

from harness import EPOCHARRAY

SMALL = "--workers", 2, "--cache", "16MiB"


@pytest.fixture
def store(start):
    start("generate", "uniform", "-n", 100, "--array", "x", *SMALL, "--dir", "store").succeeds()


def is_refused(command, option):
    return command.wait() == 2 and option in command.cause


@pytest.mark.parametrize("words", [("ls",), ("export", "x", "x.npy")])
def test_a_sound_store_does_not_go_back_to_an_epoch(store, start, folder, words):
    option = "--back-to-epoch"
    assert is_refused(start(*words, option, 1, "--dir", "store"), option)
    assert is_refused(start("run", "--dir", "store", "--", EPOCHARRAY, *words, option, 1), option)
    assert not (folder / "x.npy").exists()


@pytest.mark.parametrize(
    "option", [("--dir", "other"), ("--dir=other",), ("--resume",), ("--tls",)]
)
def test_the_program_of_run_takes_no_options_of_the_job(store, start, option):
    drop = start("run", "--dir", "store", "--", "env", EPOCHARRAY, "drop", "x", *option)
    assert is_refused(drop, option[0].partition("=")[0])
    assert len(start("ls", "--json", "--dir", "store").succeeds().result()["arrays"]) == 1


@pytest.mark.parametrize(
    "words",
    [
        "knn x -o out.h5 --reference-position a,b",
        "knn x -o out.h5 --reference-sky a,b",
        "match x -o out.h5 --radius 1 --reference-units a=rad",
        "pairs x --edges 0,1 --reference-weight mass",
        "nbody x --dt 0.1 --step-accuracy 0.5",
    ],
)
def test_an_option_that_would_have_no_effect_is_refused(store, start, words):
    assert is_refused(start(*words.split(), "--dir", "store"), words.split()[-2])
