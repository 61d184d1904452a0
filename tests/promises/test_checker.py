"""The checker can fail: an honest record passes, and each doctored one breaks the right promise."""
import pathlib
import re
import subprocess
import tempfile

import pytest

import check
import record
from harness import EPOCHARRAY, wait_until
from job import CLIENT
from progress import Progress

EPOCHS = 20


def run_client(folder, style):
    """Returns the text of each worker's record, by rank."""
    folder.mkdir()
    records, stop_file = folder / "records", folder / "stop"
    launcher = subprocess.Popen(
        [EPOCHARRAY, "run", "--workers", "3", "--machines", "3", "--threads", "2",
         "--cache", "8MiB", "--block-size", "16KiB", "--failure-timeout", "60", "--",
         CLIENT, "--records", records, "--style", style, "--array-mib", "43", "--seconds", "600",
         "--stop-file", stop_file])
    try:
        progress = Progress(records)
        wait_until(lambda: progress.update().epoch >= EPOCHS, f"{EPOCHS} epochs", timeout_s=300)
        stop_file.touch()
        assert launcher.wait(300) == 0
    finally:
        launcher.kill()
    texts = [path.read_text() for path in records.iterdir()]
    return sorted(texts, key=lambda text: re.search(r" begin \d+ \d+ (\d+)", text)[1])


@pytest.fixture(scope="module")
def honest():
    with tempfile.TemporaryDirectory(prefix="epocharray-test-") as name:
        return {style: run_client(pathlib.Path(name, style), style) for style in ("loop", "phases")}


def broken_promises(texts, **options):
    history = record.History()
    for rank, text in enumerate(texts):
        history.add(f"rank {rank}", text)
    return check.check(history, **options).broken_promises


def doctor(texts, pattern, replacement, epoch=10, rank=0):
    """Rewrites the first match at or after the start of `epoch`, in one worker's record."""
    start = texts[rank].rindex("\n", 0, texts[rank].index(f" begin {epoch} "))
    tail, changes = re.subn(pattern, replacement, texts[rank][start:], count=1)
    assert changes == 1
    return [*texts[:rank], texts[rank][:start] + tail, *texts[rank + 1:]]


@pytest.mark.sanitize
@pytest.mark.parametrize("style", ["loop", "phases"])
def test_an_honest_record_passes(honest, style):
    assert broken_promises(honest[style]) == set()


@pytest.mark.parametrize("promise, style, pattern, replacement", [
    ("snapshot", "loop", r"( read b \d+ \d+) \w+", r"\1 12345678"),
    ("snapshot", "loop", r"( hits \d+) 0", r"\1 1"),
    ("saved", "loop", r" found 9\.", " found 8."),
    ("saved", "loop", r" found 9\.\d+", " found 9.77"),
    ("rollback", "loop", r"\n(\d+) commit .*", r"\n\1 error EpochAborted a cause"),
    ("errors", "loop", r"\n(\d+) commit .*", r"\n\1 error Fenced "),
    ("fenced", "loop", r"\n(\d+) read ", lambda match: f"\n{int(match[1]) + 10**6} read "),
    ("reductions", "loop", r"( commit \d+ \d+) 3", r"\1 2"),
    ("catalogue", "loop", r"( found \S+) \d+", r"\1 7"),
    ("ranks", "loop", r"( begin \d+ \d+) 0", r"\1 1"),
    ("record", "loop", r"\n\d+ sync", ""),
    ("finishes", "loop", r"\n(\d+) left", r"\n\1 fatal JobFailed a cause"),
    ("for_each", "phases", r"\n\d+ item \d+", ""),
    ("for_each", "phases", r"(\n\d+ item \d+)", r"\1\1"),
    ("for_each", "phases", r"\n\d+ chore \d+", ""),
    ("snapshot", "loop", r"( read z \d+ \d+) \w+", r"\1 12345678"),
    ("replay", "phases", r"( found \S+ \d+ \d+) \w+", r"\1 12345678"),
])
def test_a_doctored_line_is_caught(honest, promise, style, pattern, replacement):
    assert promise in broken_promises(doctor(honest[style], pattern, replacement))


def test_a_lost_write_is_caught(honest):
    """A write that is recorded, but that nobody sees later."""
    assert "snapshot" in broken_promises(
        doctor(honest["loop"], r"\n(\d+) sync", r"\n\1 write b 0 40000 999\g<0>", epoch=EPOCHS))


def test_a_write_that_survived_a_rollback_is_caught(honest):
    """The other way round: bytes are seen that no committed attempt wrote."""
    assert "snapshot" in broken_promises(doctor(honest["loop"], r"\n\d+ write b .*", "", epoch=0))


@pytest.mark.parametrize("second, broken", [
    ("write c 103 2 999", {"overlap"}),
    ("write c 104 2 999", set()),
    ("refused c 103 2", set()),
    ("refused c 104 2", {"refusal"}),
])
def test_claims_are_judged_to_the_cell(second, broken):
    def text(rank, line):
        return f"0 start 0 loop\n0 begin 0 1 {rank} 2 1\n0 resize c 200\n0 {line}\n0 sync\n"
    found = broken_promises([text(0, "write c 100 4 1"), text(1, second)])
    assert found - {"record"} == broken


def test_skew_excuses_only_what_clocks_could_explain(honest):
    def late_by(delay_ms):
        return doctor(honest["loop"], r"\n\d+ (read .*)((?:\n.*)*?\n(\d+) commit)",
                      lambda match: f"\n{int(match[3]) + delay_ms} {match[1]}{match[2]}")
    assert broken_promises(late_by(1)) == {"fenced"}
    assert broken_promises(late_by(1), skew_ms=10**5) == set()
    assert broken_promises(late_by(10**5 + 1), skew_ms=10**5) == {"fenced"}
