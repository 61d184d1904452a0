"""Holds the record of passes.cc against the promises of `Job::for_each` and `Job::loop`."""

import collections
import math
import zlib

from judge import Judge, load, of_kind

ITEMS = 120


class PassJudge(Judge):
    def __init__(self, record, pool):
        self.counts, self.breaches, self.committed = collections.Counter(), [], set()
        self.pool, self.attempt = memoryview(pool), "the job"
        self.tokens = [None] * ITEMS  # Of the runs that counted in the step before.
        self.totals, self.ticks = [0] * ITEMS, 0
        events = load(record / "passes") if (record / "passes").exists() else []
        self.counts["loop", "steps that a worker left, overtaken"] = len(of_kind(events, "overtaken"))
        for kind in ("start", "finish"):
            first = {}
            for event in of_kind(events, kind):
                self.hold("loop", f"workers of a run with the same {kind}",
                          first.setdefault(event["run"], event["step"]) == event["step"], event)
        for latest in {event["worker"]: event for event in of_kind(events, "counters")}.values():
            for name in (name for name in latest if name.startswith("counter ")):
                self.counts["paths taken", name] += latest[name]
        steps = collections.defaultdict(list)
        for event in (event for event in events if "step" in event):
            steps[event["step"]].append(event)
        for step in range(max(steps, default=-1) + 1):
            self.attempt = f"step {step}"
            if not self.judge_step(step, steps[step]):
                self.hold("loop", "passes left unfinished, at the very end", step == max(steps), "")
                break
        self.attempt = "the job"
        self.judge_job(load(record / "outcomes"), load(record / "driver"), [])

    def judge_step(self, step, events):
        """Returns whether its pass was saved."""
        for event in events:
            if event["kind"] in ("start", "step", "finish"):
                self.judge_state(event)
        for event in of_kind(events, "step"):
            catalogue = {name: size for name, size, _ in event["catalogue"]}
            self.hold("loop", "catalogues at the start of a step",
                      catalogue.keys() == {"totals", f"state-{step}"}, event)
            self.item_bytes = catalogue.get(f"state-{step}", 0) // ITEMS
        for run in of_kind(events, "item"):
            self.hold("snapshot", "items' reads of the pass before",
                      run["read"] == self.crc(self.tokens[(7 * run["item"] + step) % ITEMS]), run)
            self.hold("snapshot", "items' reads of their own output",
                      run["own"] == self.crc(run["token"]), run)
            began, wrote, ended = run["epochs"]
            self.hold("for_each", "items that were not suspended after a write", wrote == ended, run)
            self.counts["for_each", "items that were suspended"] += began != wrote
        passes = of_kind(events, "pass")
        over = min((event["began"] for event in passes), default=math.inf)
        for read in of_kind(events, "overlap"):
            self.judge_overlap(read, over)
        if not passes:
            return False
        self.judge_pass(passes, of_kind(events, "item"))
        self.ticks += step % 3
        for event in of_kind(events, "totals"):
            self.judge_state(event)
            self.hold("for_each", "totals that had each item's write once",
                      event["totals"] == [*self.totals, self.ticks], (self.totals, event))
        return True

    def judge_overlap(self, read, over):
        """`over` is when its pass first returned anywhere."""
        self.hold("snapshot", "reads that overlapped saves", read["seen"] == self.crc(
            read["token"] or self.tokens[read["of"]], *read["part"]), read)
        self.hold("snapshot", "checkouts held through saves",
                  read["held"] == self.crc(self.tokens[read["holds"]], 0, 1), read)
        self.hold("no stale answers", "reads that overlapped saves", read["began"] < over, (over, read))

    def judge_state(self, event):
        self.hold("loop", "states equal to the model",
                  (event["tokens"], event["ticks"]) == (sum(self.totals), self.ticks), event)

    def judge_pass(self, passes, runs):
        first = passes[0]
        for other in passes:
            self.hold("one outcome", "results of passes, live or replayed",
                      (other["runs"], other["sums"]) == (first["runs"], first["sums"]), other)
        ended, counted = {(run["item"], run["token"]) for run in runs}, []
        for gathered, (early, late, workers, size) in zip(first["runs"], first["sums"]):
            pairs = list(zip(gathered[::2], gathered[1::2]))
            self.hold("for_each", "saves with whole items, and each worker's before_sync",
                      early == late == sum(gathered[1::2]) and set(pairs) <= ended
                      and workers == size, (pairs, early, late, workers, size))
            counted += pairs
        self.hold("for_each", "items that counted in exactly one save",
                  sorted(item for item, _ in counted) == list(range(ITEMS)), sorted(counted), ITEMS)
        self.counts["for_each", "items that ended and were rolled back"] += len(ended) - ITEMS
        self.counts["loop", "steps"] += 1
        for item, token in counted:
            self.tokens[item] = token
            self.totals[item] += token

    def crc(self, token, begin=0, end=None):
        end = end or self.item_bytes
        return zlib.crc32(self.pool[token + begin:token + end] if token else bytes(end - begin))
