"""Holds a job's record against the promises. README.md explains each rule.

The record is a folder: EPOCH-GENERATION.attempt has every worker's calls in that attempt,
`outcomes` what their syncs returned, and `driver` what was done to the job and seen of it.
"""

import collections
import contextlib
import json
import math
import zlib

import numpy as np
from model import READS, Arrays

RECOVERABLE = {"EpochAborted", "Fenced"}


def load(path):
    events = []
    for line in path.read_text().splitlines():
        with contextlib.suppress(ValueError):  # Torn by a kill.
            events.append(json.loads(line))
    return events


def order(attempt):
    return tuple(map(int, attempt.split("-")))


def of_kind(events, kind):
    return [event for event in events if event["kind"] == kind]


def is_grant(event):
    return event["kind"] == "call" and event["call"] not in READS and "error" not in event


def overlaps_a_rival(refusal, table):
    """`table` has a row for each range granted: its begin, its end, the worker and the time."""
    rivals = table[(table[:, 2] != refusal["worker"]) & (table[:, 3] < refusal["ended"])]
    begins, ends = np.sort(np.array(refusal["ranges"]), axis=0).T
    begun, over = begins.searchsorted(rivals[:, 1]), ends.searchsorted(rivals[:, 0], "right")
    return bool((begun > over).any())


class Judge:
    def __init__(self, record, pool):
        self.counts = collections.Counter()
        self.breaches = []
        self.counters = {}  # The latest of each worker.
        self.model = Arrays(pool)
        self.last = ""  # The latest commit.
        outcomes, driver = load(record / "outcomes"), load(record / "driver")
        self.last_began = 0
        self.exports = of_kind(driver, "export")
        self.excuses = of_kind(driver, "excuse")
        self.syncs, self.failures = (collections.defaultdict(list) for _ in range(2))
        for event in outcomes:
            if event["kind"] != "joined":
                (self.failures if "error" in event else self.syncs)[event["attempt"]].append(event)
        attempts = sorted((path.stem for path in record.glob("*.attempt")), key=order)
        self.find_commits(record, attempts)
        for self.attempt in attempts:
            self.judge_attempt(load(record / f"{self.attempt}.attempt"))
        self.attempt = "the job"
        for (_, name), value in self.counters.items():
            self.counts["paths taken", name] += value
        self.offer_to_exports(until=math.inf)
        self.judge_job(outcomes, driver, attempts)

    def hold(self, promise, what, kept, evidence, count=1):
        self.counts[promise, what] += count
        if not kept:
            self.breaches.append((promise, f"{what}, in {self.attempt}: {str(evidence)[:600]}"))

    def expected(self, event):
        """Whether its error is one that any fault may cause, or one that the driver provoked."""
        return event.get("error") in RECOVERABLE or any(
            event.get("error") in excuse["errors"]
            and excuse["began"] < event["ended"] < excuse["ended"] for excuse in self.excuses)

    def find_commits(self, record, attempts):
        """An attempt committed if a sync says so, or a later one built on it. Notes since when."""
        known = {name: min(sync["began"] for sync in syncs) for name, syncs in self.syncs.items()}
        for attempt in attempts:
            lines = (record / f"{attempt}.attempt").read_text().splitlines()
            for line in (line for line in lines if '"begin"' in line and line.endswith("}")):
                begin = json.loads(line)
                known[begin["parent"]] = min(begin["began"], known.get(begin["parent"], math.inf))
        known.pop("", None)
        self.committed = set(known)
        self.over_since = {order(attempt)[0]: when for attempt, when in known.items()}

    def judge_attempt(self, events):
        committed = self.attempt in self.committed
        workers = collections.defaultdict(list)
        for event in events:
            workers[event["worker"]].append(event)
        for begin in of_kind(events, "begin"):
            self.hold("saved", "attempts begun from the last commit",
                      begin["parent"] == self.last, (self.last, begin))
            self.hold("rollback", "catalogues at the start of an attempt",
                      sorted(begin["catalogue"]) == self.model.catalogue(), begin)
        for own in workers.values():
            self.replay_worker(own)
        stages = self.stages(workers)
        self.judge_claims(stages, events, committed)
        self.judge_items(events, committed)
        for failure in self.failures[self.attempt]:
            self.hold("rollback", f"{failure['error']} with a cause",
                      self.expected(failure) and failure["message"], failure)
            self.hold("one outcome", "errors that told the truth",
                      not (committed and failure["error"] == "EpochAborted"), failure)
        if committed:
            self.commit(stages, events)
        else:
            self.counts["rollback", "attempts rolled back"] += 1
            self.counts["accumulate", "values rolled back"] += sum(
                add["count"] for add in of_kind(events, "add"))

    def replay_worker(self, events):
        over = self.over_since.get(order(self.attempt)[0], math.inf)
        with self.model.private_view() as view:
            for event in events:
                if event["kind"] == "edit":
                    view.edit(event)
                elif event["kind"] == "accumulate":
                    view.accumulating.add(event["array"])
                elif event["kind"] == "add":
                    self.hold("errors", "batches of values that were refused only if spoilt",
                              ("error" in event) == bool(event["spoilt"]), event)
                elif event["kind"] == "end":
                    self.counters |= {(event["worker"], key): value for key, value in event.items()
                                      if key.startswith("counter ")}
                if "ranges" not in event:
                    continue
                if event["array"] not in view.arrays:
                    self.hold("snapshot", "arrays that exist", False, event)
                    continue
                if "seen" in event:
                    what = "gathers" if event.get("call") == "gather" else "reads"
                    self.hold("snapshot", what, event["seen"] == view.crc(event), event)
                self.judge_unreleased(event, view)
                if event["kind"] == "hits":
                    self.judge_hits(event, over)
                    continue
                error, due = event.get("error"), view.error_due(event)
                if error is None:
                    self.hold("no stale answers", "calls", event["began"] < over, event)
                if (due or error not in (None, "Overlap")) and not self.expected(event):
                    self.hold("errors", f"{due} where it is due", error == due, event)
                elif is_grant(event):
                    view.write(event)
                    if event["call"] == "scatter":
                        self.counts["snapshot", "records scattered"] += len(event["ranges"])

    def judge_unreleased(self, event, view):
        if "beside" in event:
            self.hold("snapshot", "reads beside an unreleased write",
                      event["beside"] == view.crc(event), event)
        if "shown" in event:
            zeros = zlib.crc32(bytes(sum(map(len, view.pieces(event)))))
            self.hold("snapshot", "overwrites that showed no other block's bytes",
                      event["shown"] in (zeros, view.crc(event)), event)
        if "dropped" in event:  # The model ignores it, so every later read checks that.
            self.counts["snapshot", f"writes {event['dropped']}"] += 1

    def judge_hits(self, run, over):
        self.hold("snapshot", "cache hits", not run["changed"], run, run["hits"])
        self.hold("no stale answers", "cache hits", run["last"] < over, (over, run), run["hits"])
        self.hold("no stale answers", "held checkouts that kept their bytes",
                  run["held"] == run["seen"], run)
        if run["baited"] and run["ended"] > over:
            self.counts["no stale answers", "runs of hits that outlasted their epoch"] += 1

    @staticmethod
    def stages(workers):
        """All workers' grants between two edits of the catalogue, each with the edit after it."""
        grants, edits = collections.defaultdict(list), {}
        for events in workers.values():
            stage = 0
            for event in events:
                if event["kind"] == "edit":
                    edits[stage] = event
                    stage += 1
                elif is_grant(event):
                    grants[stage].append(event)
        return [(grants[stage], edits.get(stage)) for stage in range(len(edits) + 1)]

    def judge_claims(self, stages, events, committed):
        claims = collections.defaultdict(list)
        for grants, edit in stages:
            for grant in grants:
                claims[grant["array"]] += [(*span, grant["worker"]) for span in grant["ranges"]]
            if edit:  # Records that are cut off and then regained are new ones.
                size, spans = edit["to"][1] if "to" in edit else 0, claims[edit["array"]]
                self.judge_disjoint(edit["array"], spans, count=0)
                spans[:] = [(at, min(end, size), who) for at, end, who in spans if at < size]
        for array, spans in claims.items():
            self.judge_disjoint(array, spans, count=1)
        # Where an attempt was cut short, a claim may have been granted and never recorded.
        rows = collections.defaultdict(list)
        for grant in (grant for grants, _ in stages for grant in grants):
            rows[grant["array"]] += [(*span, grant["worker"], grant["began"])
                                     for span in grant["ranges"]]
        tables = {array: np.array(table) for array, table in rows.items()}
        for refusal in (e for e in events if committed and e.get("error") == "Overlap"):
            owed = refusal["array"] in tables and overlaps_a_rival(refusal, tables[refusal["array"]])
            self.hold("no silent overlap", "refusals owed to a grant, and naming the array",
                      owed and refusal["array"] in refusal["message"], refusal)

    def judge_disjoint(self, array, spans, count):
        reach = {}
        for begin, end, worker in sorted(spans):
            others = max((far for other, far in reach.items() if other != worker), default=-1)
            self.hold("no silent overlap", "ranges granted", others <= begin,
                      (array, begin, end, worker, reach if others > begin else None), count)
            self.counts["no silent overlap", "ranges that touch"] += count * (others == begin)
            reach[worker] = max(end, reach.get(worker, 0))

    def judge_items(self, events, committed):
        runs = collections.Counter((item["loop"], item["item"]) for item in of_kind(events, "item"))
        due = {(loop["loop"], item) for loop in of_kind(events, "loop")
               for item in range(loop["count"])}
        for item in due | runs.keys():
            self.hold("for_each", "items", int(committed) <= runs[item] <= (item in due),
                      (item, runs[item]))

    def commit(self, stages, events):
        self.hold("saved", "epochs committed once",
                  not self.last or order(self.last)[0] < order(self.attempt)[0], self.last)
        self.offer_to_exports(until=self.over_since[order(self.attempt)[0]])
        self.last, self.last_began = self.attempt, min(event["began"] for event in events)
        for grants, edit in stages:
            for grant in grants:
                with contextlib.suppress(KeyError):  # Reported already.
                    self.model.write(grant)
            if edit:
                self.model.edit(edit)
        self.model.undo.clear()
        for add in (add for add in of_kind(events, "add") if "error" not in add):
            self.model.add(add)
            self.counts["accumulate", "values committed"] += add["count"]

        begins = sorted(of_kind(events, "begin"), key=lambda begin: begin["rank"])
        ends = {end["worker"]: end["token"] for end in of_kind(events, "end")}
        tokens = [ends.get(begin["worker"], -1) for begin in begins]
        ranks = [(begin["rank"], begin["size"]) for begin in begins]
        self.hold("rollback", "commits with dense ranks that all reached the sync",
                  ranks == [(rank, len(ranks)) for rank in range(len(ranks))] and -1 not in tokens,
                  (ranks, tokens))
        self.hold("rollback", "commits by the workers of one run",
                  len({begin["run"] for begin in begins}) == 1, begins)
        self.hold("saved", "commits by the workers of several machines",
                  len({begin["machine"] for begin in begins}) > 1, begins)
        due = {"tokens": tokens, "sum": sum(tokens), "min": min(tokens), "max": max(tokens)}
        for sync in self.syncs[self.attempt]:
            self.hold("one outcome", "results of syncs" if sync["ran"] else "results replayed",
                      due.items() <= sync.items()
                      and sorted(sync["catalogue"]) == self.model.catalogue(), (due, sync))
            for detour in ("moves", "resends"):
                self.counts["paths taken", f"{detour} in commits"] += sync.get(detour, 0)
            if "step" in sync and begins:
                self.hold("one outcome", "phases that belonged to the worker's own run",
                          sync["step"].startswith(begins[0]["run"] + "/"), sync)

    def judge_job(self, outcomes, driver, attempts):
        self.hold("saved", "records in which every commit was attempted",
                  self.committed <= set(attempts), self.committed - set(attempts))
        steps = {}
        for sync in (sync for sync in of_kind(outcomes, "synced") if "step" in sync):
            self.hold("one outcome", "phases saved by one attempt",
                      steps.setdefault(sync["step"], sync["attempt"]) == sync["attempt"], sync)
        for joined in of_kind(outcomes, "joined"):
            self.hold("secret", "workers that joined", joined["run"] != "stranger", joined)
        doing = "the start"
        for event in driver:
            if event["kind"] == "fault":
                doing = event["name"]
                self.counts["faults", doing] += 1
            elif event["kind"] == "spell":
                self.counts["slowness", event["name"]] += 1
            elif event["kind"] == "wait":
                self.hold("the job finishes", "waits for progress", event["met"], (doing, event))
            elif event["kind"] == "datagrams":
                self.hold("secret", f"datagrams {event['attack']}",
                          event["seen"] or not event["due"], "none was seen", event["seen"])
            elif event["kind"] == "exits":
                self.hold("the job finishes", f"runs that ended well: {event['run']}",
                          not any(event["codes"]), event)
            elif event["kind"] == "failure":
                self.hold("errors", f"jobs that failed everywhere with {event['error']}",
                          all(event["codes"]) and event["named"], event)
            elif event["kind"] == "export":
                self.judge_export(event)
            elif event["kind"] == "attack":
                self.hold("secret", f"attacks: {event['attack']}", not event["got_in"], event)
        self.hold("the job finishes", "jobs", driver and driver[-1]["kind"] == "finished", doing)

    def offer_to_exports(self, until):
        """An export may show the present state, if that was the latest at some moment of it."""
        for export in self.exports:
            if self.last_began < export["ended"] and export["began"] < until:
                data, _ = self.model.arrays.get(export["array"], (b"", 1))
                export.setdefault("due", []).append(zlib.crc32(data))

    def judge_export(self, export):
        right = export["code"] == 0 and export["crc"] in export.get("due", [])
        refused = export["code"] != 0 and export["crc"] is None and export["may_refuse"]
        what = "exports from a lone host" + (" that were refused" if refused else "")
        self.hold("saved", what, right or refused, export)
