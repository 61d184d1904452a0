"""A folder of checkpoints names its one live store and its one run. These jobs have one host."""
# ruff: noqa: F811
import os
import re
import shutil
import subprocess
import sys

import pytest

from harness import EPOCHARRAY, copy_folder
from test_run_outcomes import (
    COUNTS,
    ENV,
    PHASES,
    PROGRAM,
    counts_of,
    crash_in,
    cut_short,
    program,  # noqa: F401
    run,  # noqa: F401
)

KEPT = "--checkpoint", "saved"
NAMED = "--run", "r", *KEPT


def refusal_of(job):
    assert job.wait(60) not in (0, 75) and "counts" not in job.stdout
    return job.cause


def files_in(folder):
    return {file.name: file.read_bytes() for file in folder.iterdir()}


def abandoning(job):
    """The option that the job's refusal names."""
    return re.search(r"--abandon-store \d+", refusal_of(job))[0].split()


def test_a_restore_over_an_open_head_needs_the_word_for_that_very_head(run, folder):
    cut_short(folder, "stop-1", lambda: run("first", *NAMED, *PROGRAM))
    crash_in(2, folder, lambda: run("first", *NAMED, *PROGRAM))
    before = files_in(folder / "saved")
    word = abandoning(run("second", *NAMED, *PROGRAM))
    assert files_in(folder / "saved") == before

    crash_in(2, folder, lambda: run("first", *NAMED, *word, *PROGRAM))  # It takes up its store.
    later = abandoning(run("second", *NAMED, *word, *PROGRAM))
    assert int(later[1]) > int(word[1])
    assert counts_of(run("second", *NAMED, *later, *PROGRAM)) == [1] * PHASES


@pytest.mark.parametrize("job", ["the run", "drop"])
def test_a_job_without_the_option_opens_the_head_of_its_stores_folder(run, start, folder, job):
    cut_short(folder, "stop-1", lambda: run("first", *NAMED, *PROGRAM))
    if job == "drop":
        start("drop", "x", "--dir", "first").succeeds()
    else:
        crash_in(2, folder, lambda: run("first", "--run", "r", *PROGRAM))
    assert abandoning(run("second", *NAMED, *PROGRAM))


def test_a_store_that_takes_its_run_to_another_folder_leaves_the_first_open(run, folder):
    cut_short(folder, "stop-1", lambda: run("first", *NAMED, *PROGRAM))
    elsewhere = "--run", "r", "--checkpoint", "next"
    cut_short(folder, "stop-2", lambda: run("first", *elsewhere, *PROGRAM))
    assert abandoning(run("second", *NAMED, *PROGRAM))
    (folder / "next").rename(folder / "moved")
    assert counts_of(run("first", "--run", "r", "--checkpoint", "moved", *PROGRAM)) == [1] * PHASES


def test_readers_leave_the_head_closed_and_the_command_closes_it(run, start, folder):
    cut_short(folder, "stop-1", lambda: run("first", *NAMED, *PROGRAM))
    before = files_in(folder / "saved")
    start("export", "x", "x.npy", "--dir", "first").succeeds()
    run("first", "--checkpoint", "backup", "--", EPOCHARRAY, "ls").succeeds()
    start("verify", "--repair", "--dir", "first").succeeds()
    shutil.rmtree(folder / "backup")
    assert files_in(folder / "saved") == before
    crash_in(2, folder, lambda: run("first", *NAMED, *PROGRAM))
    start("checkpoint", "saved", "--dir", "first").succeeds()
    assert counts_of(run("second", *NAMED, *PROGRAM)) == [1] * PHASES


@pytest.mark.parametrize("ledger", ["kept", "lost"])
def test_an_outdated_store_gives_nothing_until_it_leaves_its_folder(run, start, folder, ledger):
    cut_short(folder, "stop-1", lambda: run("first", *NAMED, *PROGRAM))
    crash_in(2, folder, lambda: run("second", *NAMED, *PROGRAM))
    rebuild = ["--rebuild-ledger"] * (ledger == "lost")
    if rebuild:
        shutil.rmtree(folder / "first/ledger")
    export = "export", "x", "x.npy", "--dir", "first"
    assert "is outdated" in refusal_of(start(*export))
    assert "is outdated" in refusal_of(start("checkpoint", "backup", "--dir", "first"))
    reader = subprocess.run([sys.executable, "-c", "import epocharray; epocharray.open('first')"],
                            cwd=folder, env=os.environ | ENV, capture_output=True, check=False)
    assert b"is outdated" in reader.stderr
    assert "is outdated" in refusal_of(run("first", "--run", "r", *rebuild, *PROGRAM))
    assert "is outdated" in refusal_of(start("verify", "--repair", "--dir", "first"))
    assert not (folder / "x.npy").exists()

    before = files_in(folder / "saved")
    start(*export, "--checkpoint", "none").succeeds()
    assert counts_of(run("first", "--run", "r", *PROGRAM)) == [1] * PHASES
    assert files_in(folder / "saved") == before


@pytest.mark.parametrize("option", [(), KEPT, ("--checkpoint", "other")])
def test_a_store_whose_folder_is_gone_needs_the_operators_word_once(run, folder, option):
    cut_short(folder, "stop-1", lambda: run("store", *NAMED, *PROGRAM))
    shutil.rmtree(folder / "saved")
    assert "--checkpoint none" in refusal_of(run("store", "--run", "r", *option, *PROGRAM))
    run("store", "--checkpoint", "none", "--", EPOCHARRAY, "ls").succeeds()
    assert counts_of(run("store", "--run", "r", *option, *PROGRAM)) == [1] * PHASES


def test_an_abandoned_job_that_lives_publishes_nothing(run, start, folder):
    (folder / "stop-2").touch()
    old = run("first", *NAMED, *PROGRAM)
    old.wait_for_output("waiting")
    (folder / "stop-2").unlink()
    word = abandoning(run("second", *NAMED, *PROGRAM))
    crash_in(1, folder, lambda: run("second", *NAMED, *word, *PROGRAM))
    assert "has taken" in refusal_of(start("checkpoint", "saved", "--dir", "first"))
    assert not list(folder.glob("saved/checkpoint-*"))


@pytest.mark.parametrize("harm", ["head is damaged", "checkpoint is gone"])
def test_a_head_is_closed_only_while_it_and_its_checkpoint_are_there(run, folder, harm):
    for place in 1, 2:
        cut_short(folder, f"stop-{place}", lambda: run("first", *NAMED, *PROGRAM))
    if harm == "head is damaged":
        head = max(folder.glob("saved/head-?"))
        head.write_text(head.read_text().replace("epoch 2", "epoch 3"))
    else:
        max(folder.glob("saved/checkpoint-*")).unlink()
    word = abandoning(run("second", *NAMED, *PROGRAM))
    assert counts_of(run("second", *NAMED, *word, *PROGRAM)) == [1] * PHASES


@pytest.mark.parametrize("first, second", [
    (("--run", "a", *PROGRAM), ("--run", "b", *PROGRAM)), (PROGRAM, ("--run", "b", *PROGRAM)),
    (("--run", "a", *PROGRAM), ("--start-over", *PROGRAM)),
    (PROGRAM, ("--start-over", *PROGRAM, "another"))])
def test_a_second_run_needs_a_folder_of_its_own(run, folder, first, second):
    counts_of(run("first", *KEPT, *first))
    before = files_in(folder / "saved")
    for store in "first", "second":
        assert "checkpoints of another run" in refusal_of(run(store, *KEPT, *second))
    assert files_in(folder / "saved") == before
    assert counts_of(run("second", "--checkpoint", "alone", *second)) == [1] * PHASES
    chained = run("third", "--checkpoint", "after", "--from", "saved", *second)
    assert counts_of(chained) == [2] * PHASES


@pytest.mark.parametrize("moment", ["before it joins", "in a phase"])
@pytest.mark.parametrize("where", [("new", "--from", "saved", "--checkpoint", "next"),
                                   ("store", *KEPT)], ids=["branch", "repeat"])
def test_a_run_that_loses_its_disks_early_is_not_resumed_as_the_last(run, folder, where, moment):
    (folder / "counts.py").write_text(COUNTS.replace("with epoch", "pass_by('start')\nwith epoch"))
    counts_of(run("store", *KEPT, *PROGRAM))
    crash_in("start" if moment == "before it joins" else 1, folder, lambda: run(*where, *PROGRAM))
    shutil.rmtree(folder / where[0])
    word = abandoning(run(*where, "--resume", *PROGRAM)) if moment == "in a phase" else []
    assert "nothing to resume" in refusal_of(run(*where, *word, "--resume", *PROGRAM))
    assert counts_of(run(*where, *word, "--start-over", *PROGRAM)) == [2] * PHASES


def test_a_start_that_is_refused_does_not_count_as_a_new_run(run):
    counts_of(run("first", *KEPT, *PROGRAM))
    assert "Add --resume" in refusal_of(run("second", *KEPT, *PROGRAM))
    assert counts_of(run("second", *KEPT, "--resume", *PROGRAM)) == [1] * PHASES


def test_a_job_that_is_refused_beside_a_stopped_run_takes_no_folder(run, folder):
    cut_short(folder, "stop-1", lambda: run("store", *NAMED, *PROGRAM))
    other = run("store", "--run", "other", "--checkpoint", "other", *PROGRAM)
    assert "unfinished run" in refusal_of(other) and not files_in(folder / "other")
    assert counts_of(run("new", *NAMED, *PROGRAM)) == [1] * PHASES


def test_a_copy_that_is_behind_the_checkpoints_is_outdated(run, folder):
    cut_short(folder, "stop-1", lambda: run("store", *NAMED, *PROGRAM))
    copy_folder(folder / "store", folder / "copy")
    counts_of(run("store", *NAMED, *PROGRAM))
    assert "is outdated" in refusal_of(run("copy", "--run", "r", *PROGRAM))


def test_the_checkpoint_of_a_copy_does_not_close_the_originals_head(run, start, folder):
    crash_in(1, folder, lambda: run("store", *NAMED, *PROGRAM))
    copy_folder(folder / "store", folder / "copy")
    crash_in(2, folder, lambda: run("store", *NAMED, *PROGRAM))
    start("checkpoint", "saved", "--dir", "copy").succeeds()
    assert abandoning(run("new", *NAMED, *PROGRAM))
