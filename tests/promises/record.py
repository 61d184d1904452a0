"""Reads the records that promise-client leaves: one file for each process, plain or packed by xz.

A line is the milliseconds since the process started, a word, and its values. A checkout's time is
taken before the call and a commit's after it, so that "began after the commit" is never a guess.

    start UNIX_MS STYLE
    begin EPOCH GENERATION RANK SIZE THREADS     opens this worker's part in an attempt
    found PARENT PASSING_SIZE PHASES DIGEST      what it inherited; PARENT is EPOCH.GENERATION
    resize ARRAY SIZE                            0 is a drop
    item INDEX                                   for_each called the body
    chore INDEX                                  a second for_each, with more items, called its body
    read ARRAY FIRST COUNT DIGEST [CELL:STAMP]...
    write ARRAY FIRST COUNT SERIAL               granted and released; serial 0 is a discard
    cancelled ARRAY FIRST COUNT                  granted, and never released
    refused ARRAY FIRST COUNT [MESSAGE]
    scatter_refused ARRAY CELL...                one that is granted is a write for each cell
    hitting                                      a run of hits without an end has begun
    hits COUNT CHANGES LONGEST_GAP_MS            a run of hits; the time is that of the last one
    sync                                         it has done all its work
    commit EPOCH GENERATION WORKERS CELLS DIGEST what sync() or phase() returned
    error KIND MESSAGE                           ends the part
    fatal KIND MESSAGE | counter NAME VALUE | left
"""
import collections
import dataclasses
import lzma
import pathlib


@dataclasses.dataclass
class Part:
    """What one worker did in one attempt. Its lines are parsed only when they are needed."""
    source: str
    style: str
    started_ms: int
    epoch: int
    generation: int
    rank: int
    size: int
    threads: int
    texts: list = dataclasses.field(default_factory=list)
    reached_sync: bool = False
    error: str | None = None

    def lines(self):
        """Yields (Unix time in ms, word, values)."""
        for text in self.texts:
            offset_ms, word, *values = text.split()
            yield self.started_ms + int(offset_ms), word, values

    def __str__(self):
        return f"epoch {self.epoch}.{self.generation}, rank {self.rank} ({self.source})"


@dataclasses.dataclass
class Commit:
    """A sync that returned to the worker of `part`, with its results."""
    part: Part
    time_ms: int
    epoch: int
    generation: int
    workers: int
    cells: int
    digest: int


class History:
    """The records of one run, which may have been resumed any number of times."""

    def __init__(self):
        self.attempts = collections.defaultdict(list)  # {(epoch, generation): [Part]}
        self.commits = []
        self.fatal_errors = []  # [(source, kind, message)]
        self.processes = 0
        self._counters = collections.defaultdict(dict)  # {name: {source: its latest value}}

    def counter(self, name):
        return sum(self._counters[name].values())

    def add(self, source, text):
        texts = text.split("\n")[:-1]  # A power loss may tear the last line.
        if not texts:
            return
        self.processes += 1
        _, _, started_ms, style = texts[0].split()
        part = None
        for line in texts[1:]:
            offset_ms, word, *values = line.split(" ", 2)
            if word == "begin":
                part = Part(source, style, int(started_ms), *map(int, values[0].split()))
                self.attempts[part.epoch, part.generation].append(part)
            elif word == "commit":
                *numbers, digest = values[0].split()
                self.commits.append(Commit(part, part.started_ms + int(offset_ms),
                                           *map(int, numbers), int(digest, 16)))
            elif word == "sync":
                part.reached_sync = True
            elif word == "error":
                part.error = values[0]
            elif word == "fatal":
                self.fatal_errors.append((source, *values[0].split(" ", 1)))
            elif word == "counter":
                name, value = values[0].split()
                self._counters[name][source] = int(value)
            elif word != "left":
                part.texts.append(line)


def load(folders):
    history = History()
    for folder in map(pathlib.Path, folders):
        for path in sorted(folder.rglob("*.record*")):
            with (lzma.open if path.suffix == ".xz" else open)(path, "rt") as file:
                history.add(path.name, file.read())
    return history
