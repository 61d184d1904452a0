"""An option that a command can't honour is refused if that would change the result or the store."""

import numpy as np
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
    "option", [("--dir", "other"), ("--dir=other",), ("--resume",), ("--tls",), ("--run", "other")]
)
def test_the_program_of_run_may_not_contradict_the_job(store, start, option):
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
    ],
)
def test_an_option_that_would_have_no_effect_is_refused(store, start, words):
    assert is_refused(start(*words.split(), "--dir", "store"), words.split()[-2])


def test_options_that_change_nothing_are_still_accepted(store, start, folder):
    def nbody(output, outer, *inner):
        words = "nbody", "x", "--steps", 2, "--dt", 0.01, "-o", output, *inner
        start("run", "--dir", "store", *outer, "--", EPOCHARRAY, *words).succeeds()
        return np.load(folder / output).tobytes()

    harmless = "--workers", 7, "--cache=1GiB", "--step-accuracy", 0.5, "--dir", f"{folder}/store/"
    assert nbody("a.npy", ["--start-over"], "--start-over", *harmless) == nbody("b.npy", [])


@pytest.mark.parametrize("name", ["", "a b", "\u00e9", "a" * 101])
def test_a_name_has_up_to_100_visible_characters_of_ascii(start, name):
    generate = "generate", "uniform", "-n", 100, "--array", "x", *SMALL, "--dir", "store", "--run"
    refused = start(*generate, name)
    assert refused.wait() == 2 and "--run" in refused.stderr
    start(*generate, "~" * 100).succeeds()
