"""The judge of passes accepts an honest record, and catches each way of doctoring it."""

import json
import random
import zlib

import pytest
from judge_passes import ITEMS, PassJudge

pytestmark = pytest.mark.short
POOL = random.Random(0).randbytes(1000)
BYTES = 10  # Of an item.


def honest_record():
    """Two steps, each saved in two halves. Item i draws the token i + 1 + step."""
    record, totals = {}, [0] * ITEMS
    for step in (0, 1):
        def add(name, kind, **fields):
            record[f"{name} {step}"] = dict(kind=kind, step=step, began=2) | fields

        tokens = [item + 1 + step for item in range(ITEMS)]
        add("step", "step", tokens=sum(totals), ticks=0,
            catalogue=[["totals", ITEMS + 1, 8], [f"state-{step}", ITEMS * BYTES, 1]])
        for item, token in enumerate(tokens):
            before = POOL[(7 * item + 1) % ITEMS + 1:][:BYTES] if step else bytes(BYTES)
            add(f"item {item}", "item", item=item, token=token, epochs=[0, 1, 1],
                read=zlib.crc32(before), own=zlib.crc32(POOL[token:token + BYTES]))
            totals[item] += token
        add("overlap", "overlap", began=1, of=3, token=0, part=[2, 5], holds=3,
            seen=zlib.crc32(POOL[6:9] if step else bytes(3)),
            held=zlib.crc32(POOL[4:5] if step else bytes(1)))
        halves = [list(enumerate(tokens))[half::2] for half in (0, 1)]
        for worker in "ab":
            add(f"pass {worker}", "pass", runs=[list(sum(half, ())) for half in halves],
                sums=[[sum(token for _, token in half)] * 2 + [2, 2] for half in halves])
        add("totals", "totals", tokens=sum(totals), ticks=step, totals=[*totals, step])
    return record


def breaches(folder, record):
    (folder / "passes").write_text("\n".join(map(json.dumps, record.values())))
    (folder / "outcomes").touch()
    (folder / "driver").write_text('{"kind": "finished"}')
    return " ".join(evidence for _, evidence in PassJudge(folder, POOL).breaches)


def test_an_honest_record_has_no_breach(tmp_path):
    assert not breaches(tmp_path, honest_record())


@pytest.mark.parametrize("event, field, doctor, rule", [
    ("pass a 0", "runs", lambda runs: [runs[0], runs[0]], "exactly one save"),
    ("pass a 0", "sums", lambda sums: [[1, *sums[0][1:]], sums[1]], "whole items"),
    ("pass a 0", "sums", lambda sums: [[*sums[0][:2], 1, 2], sums[1]], "before_sync"),
    ("pass b 1", "runs", lambda runs: runs[::-1], "live or replayed"),
    ("item 5 0", "token", lambda token: token + 1, "whole items"),
    ("item 5 1", "read", lambda crc: 0, "the pass before"),
    ("item 5 1", "own", lambda crc: 0, "own output"),
    ("item 5 1", "epochs", lambda epochs: [0, 1, 2], "after a write"),
    ("overlap 1", "seen", lambda crc: 0, "reads that overlapped"),
    ("overlap 1", "began", lambda began: 3, "reads that overlapped"),
    ("overlap 1", "held", lambda crc: 0, "held through"),
    ("totals 1", "totals", lambda totals: [2 * totals[0], *totals[1:]], "write once"),
    ("step 1", "tokens", lambda tokens: 0, "states equal"),
    ("step 1", "catalogue", lambda arrays: [*arrays, ["state-0", 1, 1]], "catalogues"),
])
def test_a_doctored_record_has_a_breach(tmp_path, event, field, doctor, rule):
    record = honest_record()
    record[event][field] = doctor(record[event][field])
    assert rule in breaches(tmp_path, record)
