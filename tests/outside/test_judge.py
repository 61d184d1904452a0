"""The judge passes an honest record, and catches each way of doctoring it."""

import json
import random
import zlib

import numpy as np
import pytest
from judge import Judge

pytestmark = pytest.mark.short
POOL = random.Random(0).randbytes(1000)
CATALOGUE = [["a", 100, 1], ["sums", 1, 8]]
SUM = np.frombuffer(POOL, "<i8", 4).sum().tobytes()


def honest_record():
    """Two workers commit, have an attempt aborted, and commit again. Events are named for edits."""
    record = {}

    def add(name, file, kind, worker=0, **fields):
        now = 10 * len(record)
        record[name] = dict(file=file, kind=kind, worker=worker, began=now, ended=now + 5, **fields)

    def begin(attempt, parent):
        for worker in (0, 1):
            add(f"begin {attempt} {worker}", attempt, "begin", worker, rank=worker, size=2,
                run="first", machine=worker, parent=parent, catalogue=CATALOGUE if parent else [])

    def call(name, attempt, worker, call, first, last, array="a", **fields):
        add(name, attempt, "call", worker, call=call, array=array, ranges=[[first, last]], **fields)

    def add_values(name, attempt, worker, source, spoilt=0, **fields):
        add(name, attempt, "add", worker, array="sums", how="sum", first=0, size=1, source=source,
            count=2, spoilt=spoilt, **fields)

    def sync(attempt, step):
        for worker in (0, 1):
            add(f"end {attempt} {worker}", attempt, "end", worker, token=worker + 3)
        add(f"sync {attempt}", "outcomes", "synced", attempt=attempt, ran=attempt, step=step,
            catalogue=CATALOGUE, tokens=[3, 4], sum=7, min=3, max=4)

    add("joined", "outcomes", "joined", run="first")
    begin("0-1", "")
    for worker in (0, 1):
        add(f"create {worker}", "0-1", "edit", worker, array="a", to=CATALOGUE[0])
        add(f"create sums {worker}", "0-1", "edit", worker, array="sums", to=CATALOGUE[1])
        add(f"accumulate {worker}", "0-1", "accumulate", worker, array="sums")
        add_values(f"add {worker}", "0-1", worker, source=16 * worker)
    add_values("spoilt add", "0-1", 0, source=100, spoilt=1, error="UsageError")
    call("early gather", "0-1", 0, "gather", 0, 1, "sums", seen=zlib.crc32(bytes(8)))
    call("write to sums", "0-1", 0, "scatter", 0, 1, "sums", source=0, error="UsageError")
    add("loop", "0-1", "loop", loop=7, count=2)
    for item in (0, 1):
        add(f"item {item}", "0-1", "item", item, loop=7, item=item)
    call("write", "0-1", 0, "put", 0, 10, source=0)
    call("touching write", "0-1", 1, "put", 10, 20, source=10)
    call("refusal", "0-1", 1, "put", 9, 12, error="Overlap", message="array 'a'")
    call("cancelled write", "0-1", 0, "overwrite", 0, 10, source=700, dropped="cancelled",
         shown=zlib.crc32(bytes(10)), beside=zlib.crc32(POOL[:10]))
    call("own read", "0-1", 0, "get", 0, 20, seen=zlib.crc32(POOL[:10] + bytes(10)))
    call("misuse", "0-1", 0, "get", 99, 101, error="UsageError")
    seen = zlib.crc32(POOL[:10])
    add("hits", "0-1", "hits", array="a", ranges=[[0, 10]], seen=seen, held=seen, hits=9,
        changed=0, last=0, baited=0)
    sync("0-1", "first/0")
    begin("1-1", "0-1")
    call("aborted write", "1-1", 0, "put", 0, 20, source=500)
    add_values("aborted add", "1-1", 0, source=200)
    add("abort", "outcomes", "failed", attempt="1-1", error="EpochAborted", message="silent")
    begin("1-2", "0-1")
    call("later read", "1-2", 1, "get", 0, 20, seen=zlib.crc32(POOL[:20]))
    call("later gather", "1-2", 1, "gather", 0, 1, "sums", seen=zlib.crc32(SUM))
    sync("1-2", "first/1")
    add("wait", "driver", "wait", met=True)
    add("attack", "driver", "attack", attack="replay", got_in=False)
    add("exits", "driver", "exits", run="the job", codes=[0, 0])
    add("failure", "driver", "failure", error="JobFailed", codes=[1, 1], named=True)
    add("export", "driver", "export", array="a", code=0, may_refuse=False,
        crc=zlib.crc32(POOL[:20] + bytes(80)))
    add("finished", "driver", "finished")
    return record


def broken_promises(record, folder):
    for event in record.values():
        suffix = ".attempt" if "-" in event["file"] else ""
        with (folder / (event["file"] + suffix)).open("a") as file:
            file.write("\n" + json.dumps(event))
    return {promise for promise, _ in Judge(folder, POOL).breaches}


def test_an_honest_record_passes(tmp_path):
    (tmp_path / "1-1.attempt").write_text('\n{"kind": "begin", "torn by a ki')
    assert broken_promises(honest_record(), tmp_path) == set()


DOCTORED = {  # What is wrong: the promise, the event, and its new fields or None to remove it.
    "a commit is forgotten": ("saved", "begin 1-2 0", {"parent": ""}),
    "an epoch commits twice": ("saved", "sync 0-1", {"attempt": "1-1"}),
    "one machine commits alone": ("saved", "begin 1-2 1", {"machine": 0}),
    "a lone host exports wrong bytes": ("saved", "export", {"crc": 0}),
    "a lone host exports an old commit": ("saved", "export", {"crc": zlib.crc32(bytes(100))}),
    "a lone host can't export": ("saved", "export", {"code": 1, "crc": None}),
    "an unreleased write is seen": (
        "snapshot", "cancelled write", {"beside": zlib.crc32(POOL[700:710])}),
    "a cancelled write is seen": (
        "snapshot", "own read", {"seen": zlib.crc32(POOL[700:710] + bytes(10))}),
    "an overwrite shows another block": ("snapshot", "cancelled write", {"shown": 1}),
    "a write is lost": ("snapshot", "later read", {"seen": zlib.crc32(POOL[:10] + bytes(10))}),
    "an aborted write is seen": ("snapshot", "later read", {"seen": zlib.crc32(POOL[500:520])}),
    "a rival's write is seen early": ("snapshot", "own read", {"seen": zlib.crc32(POOL[:20])}),
    "an own write is not seen": ("snapshot", "own read", {"seen": zlib.crc32(bytes(20))}),
    "a sum is seen before the sync": ("snapshot", "early gather", {"seen": zlib.crc32(SUM)}),
    "a value that nobody added is summed": ("snapshot", "add 1", None),
    "an added value is lost": ("snapshot", "aborted add", {"file": "0-1"}),
    "a sum is written to": ("errors", "write to sums", {"error": None}),
    "a bad index is let through": ("errors", "add 0", {"spoilt": 1}),
    "a scatter is refused for the gaps in it": (
        "no silent overlap", "refusal", {"ranges": [[50, 51], [10, 11], [15, 16]]}),
    "a hit shows other bytes": ("snapshot", "hits", {"changed": 1}),
    "one byte is granted twice": ("no silent overlap", "touching write", {"ranges": [[9, 20]]}),
    "a touch is refused": ("no silent overlap", "refusal", {"ranges": [[10, 12]]}),
    "the first writer is refused": ("no silent overlap", "refusal", {"ended": 0}),
    "a catalogue is not rolled back": ("rollback", "begin 1-2 1", {"catalogue": []}),
    "a commit leaves a worker out": ("rollback", "end 1-2 1", None),
    "two workers share a rank": ("rollback", "begin 1-2 1", {"rank": 0}),
    "a worker of an old run joins": ("rollback", "begin 1-2 1", {"run": "old"}),
    "an abort has no cause": ("rollback", "abort", {"message": ""}),
    "data is unavailable": ("rollback", "abort", {"error": "DataUnavailable"}),
    "a hit comes after the sync": ("no stale answers", "hits", {"last": 10**6}),
    "a write comes after the sync": ("no stale answers", "aborted write", {"began": 10**6}),
    "a held checkout changes": ("no stale answers", "hits", {"held": 0}),
    "an aborted attempt commits": ("one outcome", "abort", {"attempt": "1-2"}),
    "a sum is wrong": ("one outcome", "sync 1-2", {"sum": 8}),
    "a gather is out of order": ("one outcome", "sync 1-2", {"tokens": [4, 3]}),
    "a saved phase runs again": ("one outcome", "sync 1-2", {"step": "first/0"}),
    "an item is skipped": ("for_each", "item 1", None),
    "an item runs twice": ("for_each", "create 1", {"kind": "item", "loop": 7, "item": 1}),
    "misuse is let through": ("errors", "misuse", {"error": None}),
    "an exception is swallowed": ("errors", "failure", {"codes": [1, 0]}),
    "a job is stuck": ("the job finishes", "wait", {"met": False}),
    "a launcher fails": ("the job finishes", "exits", {"codes": [0, 1]}),
    "the driver dies": ("the job finishes", "finished", None),
    "a stranger reads": ("secret", "attack", {"got_in": True}),
    "a stranger joins": ("secret", "joined", {"run": "stranger"}),
}


@pytest.mark.parametrize("case", DOCTORED)
def test_a_doctored_record_fails(case, tmp_path):
    promise, event, fields = DOCTORED[case]
    record = honest_record()
    if fields is None:
        del record[event]
    else:
        record[event].update(fields)
    assert promise in broken_promises(record, tmp_path)
