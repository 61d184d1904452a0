#!/usr/bin/python3
"""Holds the records of promise-client against each promise of docs/guarantees.md.

It knows nothing of the faults or of the implementation, and needs the records of every process of
one run on a new store. Only the promise `fenced` compares the clocks of different hosts.
"""
import argparse
import bisect
import collections
import dataclasses
import itertools
import json
import re
import sys

import record
from model import Model, chain, fold, stamp_of

ARRAY_NAMES = {"b": "bulk", "c": "contested", "p": "passing", "z": "packed"}
ITEMS_PER_THREAD = {"item": 1, "chore": 4}
# Counters that show which paths a run has taken. They are reported, and judge nothing.
PATHS = ["blocks_compressed", "claims_locked_ahead", "neighbour_copies", "neighbour_file_reads",
         "extents_moved", "extents_repaired",
         "frames_recalled", "healed_blocks", "hedges_won", "loads_for_children", "lock_aheads_recalled",
         "merges_with_base", "own_writes_read_back", "part_fetches", "part_messages", "prefetches",
         "redirects", "log_pages_read", "steals", "tree_fetches", "records_scattered"]
Claim = collections.namedtuple("Claim", "array begin end rank")


def attempt_named(text):
    return tuple(map(int, text.split(".")))


@dataclasses.dataclass
class Verdict:
    breaches: list = dataclasses.field(default_factory=list)  # [(promise, explanation)]
    counts: collections.Counter = dataclasses.field(default_factory=collections.Counter)

    @property
    def broken_promises(self):
        return {promise for promise, _ in self.breaches}

    def __str__(self):
        lines = [f"BREACH of {promise}: {text}" for promise, text in self.breaches[:20]]
        summary = {"breaches": collections.Counter(promise for promise, _ in self.breaches)}
        return "\n".join([*lines, json.dumps(summary | dict(sorted(self.counts.items())))])


class Checker:
    def __init__(self, history, skew_ms, expected_errors):
        self._history, self._skew_ms = history, skew_ms
        self._expected_errors = expected_errors
        self._verdict = Verdict()
        self._model = Model()
        self._commits = collections.defaultdict(list)  # {epoch: [Commit]}
        for commit in history.commits:
            self._commits[commit.epoch].append(commit)
        self._winners = {}  # {epoch: the generation that committed it}
        self._parent = "none"
        self._passed = (0, 0)  # How many phases were saved, and the digest of their results.

    def run(self):
        self._find_winners()
        self._check_errors()
        for epoch, keys in itertools.groupby(sorted(self._history.attempts), lambda key: key[0]):
            attempts = [self._history.attempts[key] for key in keys]
            for parts in attempts:
                self._check_attempt(parts)
            for parts in attempts:
                if parts[0].generation == self._winners.get(epoch):
                    self._commit(parts)
        self._verdict.counts["processes"] = self._history.processes
        for name in PATHS:
            self._count(f"reached_{name}", self._history.counter(name))
        self._require(self._winners, "record", lambda: "nothing was ever committed")
        return self._verdict

    def _require(self, holds, promise, explain):
        if not holds:
            self._verdict.breaches.append((promise, explain()))

    def _count(self, name, amount=1):
        self._verdict.counts[name] += amount

    def _find_winners(self):
        """An attempt committed if its sync returned to anyone, or if a later one built on it."""
        evidence = {(commit.epoch, commit.generation) for commit in self._history.commits}
        for parts in self._history.attempts.values():
            parents = (values[0] for part in parts for _, word, values in
                       itertools.islice(part.lines(), 1) if word == "found")
            evidence |= {attempt_named(parent) for parent in parents if parent != "none"}
        for epoch, generation in sorted(evidence):
            self._require(epoch not in self._winners, "saved", lambda: (
                f"epoch {epoch} was committed twice, by {self._winners[epoch]} and {generation}"))
            self._require((epoch, generation) in self._history.attempts, "record",
                          lambda: f"nobody recorded the committed attempt {epoch}.{generation}")
            self._winners[epoch] = generation

    def _check_errors(self):
        for source, kind, message in self._history.fatal_errors:
            self._count(f"fatal_{kind}")
            self._require(self._was_expected(f"{kind} {message}"), "finishes",
                          lambda: f"{source} ended with {kind}: {message}")
        for part in itertools.chain(*self._history.attempts.values()):
            if part.error is not None:
                kind, _, cause = part.error.partition(" ")
                self._count(kind)
                allowed = kind in ("EpochAborted", "Fenced") or self._was_expected(part.error)
                self._require(allowed and cause, "errors", lambda: f"{part} got {part.error!r}")
                committed = self._winners.get(part.epoch) == part.generation
                self._require(kind == "Fenced" or not committed, "rollback",
                              lambda: f"{part} was committed, but got {part.error!r}")

    def _was_expected(self, error):
        return any(re.match(pattern, error) for pattern in self._expected_errors)

    def _check_attempt(self, parts):
        epoch, generation = parts[0].epoch, parts[0].generation
        winner = self._winners.get(epoch, generation + 1)
        self._count("attempts")
        self._require(generation <= winner, "saved",
                      lambda: f"{parts[0]} did again what generation {winner} had committed")
        ranks = [part.rank for part in parts]
        sizes = {part.size for part in parts}
        self._require(len(set(ranks)) == len(ranks) and len(sizes) == 1 and max(ranks) < min(sizes),
                      "ranks", lambda: f"attempt {epoch}.{generation} had ranks {ranks} of {sizes}")
        overtaken_ms = min((commit.time_ms for commit in self._commits[epoch]), default=None)
        grants, refusals, items = [], [], {word: [] for word in ITEMS_PER_THREAD}
        for part in parts:
            with self._model.trial():
                self._replay(part, overtaken_ms, grants, refusals, items)
        complete = len(parts) == parts[0].size and all(part.reached_sync for part in parts)
        self._require(complete or generation != winner, "record", lambda: (
            f"{epoch}.{generation} was committed, but only {sum(p.reached_sync for p in parts)} of "
            f"{parts[0].size} workers recorded a sync: is a record missing?"))
        self._check_claims(parts[0], sorted(grants), refusals if complete else [])
        for word, indices in items.items():
            self._check_items(parts[0], word, indices, generation == winner)

    def _replay(self, part, overtaken_ms, grants, refusals, items):
        """Follows one worker through one attempt, on top of the last commit."""
        for time_ms, word, values in part.lines():
            if word in ("read", "write", "cancelled") and overtaken_ms is not None:
                self._require(time_ms <= overtaken_ms + self._skew_ms, "fenced", lambda: (
                    f"{part} began a {word} {time_ms - overtaken_ms} ms after its epoch was over"))
            if word == "read":
                self._check_read(part, values)
            elif word == "write":
                grants.append(self._write(part, values))
                self._count("writes")
            elif word == "cancelled":
                array, first, count = values[0], *map(int, values[1:])
                grants.append(Claim(array, first, first + count, part.rank))
                self._count("writes_cancelled")
            elif word == "refused":
                array, first, count, *message = values
                refusals.append([Claim(array, int(first), int(first) + int(count), part.rank)])
                self._require(not message or f"'{ARRAY_NAMES[array]}'" in message, "errors",
                              lambda: f"{part}: a refusal does not name its array: {message}")
            elif word == "scatter_refused":
                refusals.append([Claim(values[0], cell, cell + 1, part.rank)
                                 for cell in map(int, values[1:])])
            elif word == "hits":
                self._count("hits", int(values[0]))
                self._count("hit_runs_stalled_for_1s", int(values[2]) >= 1000)
                self._require(values[1] == "0", "snapshot",
                              lambda: f"{part}: a cell changed under {values[1]} cache hits")
            elif word == "found":
                self._check_inheritance(part, *values)
            elif word == "resize":
                self._model.resize(values[0], int(values[1]))
            elif word in items:
                items[word].append(int(values[0]))

    def _write(self, part, values):
        array, first, count, serial = values[0], *map(int, values[1:])
        if first + count <= self._model.size(array):
            self._model.write(array, first, count, serial and stamp_of(part, serial))
        else:
            self._require(False, "snapshot", lambda: f"{part} wrote {values}, which can't exist")
        return Claim(array, first, first + count, part.rank)

    def _check_read(self, part, values):
        where = values[0], int(values[1]), int(values[2])
        self._count("reads")
        self._count("cells_read", where[2])
        exists = self._model.size(where[0]) > 0
        right = exists and self._model.digest(*where) == int(values[3], 16)
        self._require(right, "snapshot", lambda: (
            f"{part} read {' '.join(values)}, but should have seen "
            f"{self._model.describe(*where) if exists else 'no such array'}"))

    def _check_inheritance(self, part, parent, passing_size, phases, digest):
        next_epoch = 0 if self._parent == "none" else attempt_named(self._parent)[0] + 1
        self._require(parent == self._parent and part.epoch == next_epoch, "saved",
                      lambda: f"{part} built on {parent}, but the last commit was {self._parent}")
        self._require(int(passing_size) == self._model.size("p"), "catalogue",
                      lambda: f"{part} found {passing_size} cells, not {self._model.size('p')}")
        if part.style == "phases":
            self._require((int(phases), int(digest, 16)) == self._passed, "replay", lambda: (
                f"{part} had passed {phases} phases with results {digest}, not {self._passed}"))

    def _check_claims(self, attempt, grants, refusals):
        """Grants to different workers never overlap, and each refusal is owed to such a grant."""
        merged = []
        for grant in grants:
            last = merged[-1] if merged and merged[-1].array == grant.array else None
            if last and last.rank == grant.rank and grant.begin <= last.end:
                merged[-1] = last._replace(end=max(last.end, grant.end))
                continue
            self._require(not last or last.end <= grant.begin, "overlap",
                          lambda: f"in {attempt}: both {last} and {grant} were granted")
            self._count("grants_that_touch", bool(last) and last.end == grant.begin)
            merged.append(grant)

        def has_rival(claim):
            before_its_end = bisect.bisect_left(merged, (claim.array, claim.end))
            rivals = itertools.takewhile(
                lambda grant: grant.array == claim.array and grant.end > claim.begin,
                (merged[index] for index in reversed(range(before_its_end))))
            return any(grant.rank != claim.rank for grant in rivals)

        for refusal in refusals:  # Each is the claims of one call.
            self._count("refusals")
            self._require(any(map(has_rival, refusal)), "refusal",
                          lambda: f"in {attempt}: {refusal} was refused, but nobody else held it")

    def _check_items(self, attempt, word, items, committed):
        if attempt.style == "phases":
            self._count(f"{word}s", len(items))
            count = attempt.size * attempt.threads * ITEMS_PER_THREAD[word]
            wanted = range(count) if committed else sorted(set(items))
            self._require(sorted(items) == list(wanted), "for_each",
                          lambda: f"in {attempt}: the {word}s run were {sorted(items)}")

    def _commit(self, parts):
        epoch, generation = parts[0].epoch, parts[0].generation
        for _, word, values in parts[0].lines():
            if word == "resize":
                self._model.resize(values[0], int(values[1]))
        claims = [self._write(part, values) for part in parts
                  for _, word, values in part.lines() if word == "write"]
        tokens = [fold(stamp_of(part, 0)) for part in sorted(parts, key=lambda part: part.rank)]
        digest = chain(min(tokens), tokens)
        results = (len(parts), sum(claim.end - claim.begin for claim in claims), digest)
        for commit in self._commits[epoch]:
            own = commit.part.style == "phases" or commit.part.generation == commit.generation
            self._require(own and commit.part.epoch == epoch and
                          (commit.workers, commit.cells, commit.digest) == results, "reductions",
                          lambda: f"{commit.part} got, for {commit.epoch}.{commit.generation}, "
                                  f"{commit.workers, commit.cells, commit.digest}, not {results}")
        self._count("commits")
        self._count("commits_not_heard_by_all", len(self._commits[epoch]) < len(parts))
        self._parent = f"{epoch}.{generation}"
        self._passed = (self._passed[0] + 1, chain(self._passed[1], [digest]))


def check(history, skew_ms=0, expected_errors=()):
    return Checker(history, skew_ms, expected_errors).run()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", help="searched for *.record and *.record.xz")
    parser.add_argument("--skew-ms", type=int, default=0, help="how far clocks may differ")
    parser.add_argument("--expect", nargs="*", default=[], metavar="PATTERN",
                        help="errors that the faults justify, such as 'DataUnavailable .*node7'")
    arguments = parser.parse_args()
    verdict = check(record.load(arguments.folders), arguments.skew_ms, arguments.expect)
    print(verdict)
    return 1 if verdict.breaches else 0


if __name__ == "__main__":
    sys.exit(main())
