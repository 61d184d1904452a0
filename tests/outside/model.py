"""What the arrays should hold, after the writes and edits in a record."""

import contextlib
import zlib

import numpy as np

READS = {"read", "get", "read_batch", "get_scattered", "gather"}
OPERATORS = {"sum": np.add, "min": np.minimum, "max": np.maximum}
TWO_CACHES = 8 << 20  # At the least.


class Arrays:
    """The model: every byte of every array."""

    def __init__(self, pool, arrays=()):
        self.pool = memoryview(pool)
        self.arrays = dict(arrays)  # name: (bytes, bytes per record)
        self.undo = []
        self.accumulating = set()

    @contextlib.contextmanager
    def private_view(self):
        view = Arrays(self.pool, self.arrays)
        yield view
        for piece, old in reversed(view.undo):
            piece[:] = old

    def size(self, name):
        data, width = self.arrays[name]
        return len(data) // width

    def catalogue(self):
        return sorted([name, self.size(name), width] for name, (_, width) in self.arrays.items())

    def pieces(self, event):
        data, width = self.arrays[event["array"]]
        data = memoryview(data)
        return [data[begin * width:end * width] for begin, end in event["ranges"]]

    def crc(self, event):
        crc = 0
        for piece in self.pieces(event):
            crc = zlib.crc32(piece, crc)
        return crc

    def error_due(self, call):
        if max(end for _, end in call["ranges"]) > self.size(call["array"]):
            return "UsageError"
        if call["call"] not in READS and call["array"] in self.accumulating:
            return "UsageError"
        if call["call"] == "read_batch" and sum(map(len, self.pieces(call))) >= TWO_CACHES:
            return "CacheExhausted"
        return None

    def write(self, event):
        if "dropped" in event:
            return
        at = event.get("source")
        for piece in self.pieces(event):
            self.undo.append((piece, bytes(piece)))
            if at is None:
                piece[:] = bytes(len(piece))
            else:
                piece[:] = self.pool[at:at + len(piece)]
                at += len(piece)

    def add(self, event):
        indices = np.frombuffer(self.pool, "<u8", event["count"], event["source"] + 1)
        values = np.frombuffer(self.pool, "<i8", event["count"], event["source"])
        records = np.frombuffer(self.arrays[event["array"]][0], "<i8")[event["first"]:]
        OPERATORS[event["how"]].at(records, indices % np.uint64(event["size"]), values)

    def edit(self, event):
        old, _ = self.arrays.pop(event["array"], (bytearray(), 0))
        if "to" in event:
            name, size, width = event["to"]
            self.arrays[name] = old[:size * width].ljust(size * width, b"\0"), width
