"""What the arrays should hold: for each cell, the stamp of its last write. See client/cells.h."""
import contextlib
import itertools
import operator
from array import array as packed

try:
    import numpy
except ImportError:  # The soak must run on a bare host too, where its check then takes longer.
    numpy = None

GOLDEN = 0x9e3779b97f4a7c15
MASK = (1 << 64) - 1


def stamp_of(part, serial):
    return part.epoch << 40 | (part.generation & 0xfff) << 28 | (part.rank & 0xfff) << 16 | serial


def fold(value):
    value = value * GOLDEN & MASK
    return (value ^ value >> 32) & 0xffffffff


def chain(digest, values):
    for value in values:
        digest = fold(digest << 32 | value)
    return digest


def dot(first, second):
    """Modulo 2^64."""
    if numpy and len(first):
        return int(numpy.frombuffer(first, numpy.uint64).dot(numpy.frombuffer(second, numpy.uint64)))
    return sum(map(operator.mul, first, second)) & MASK


def filled(count, value):
    return packed("Q", [value]) * count


class Model:
    def __init__(self):
        self._arrays = {}  # Of memoryviews, whose slices are no copies.
        self._weights = packed("Q")
        self._undo = None

    def size(self, array):
        return len(self._arrays.get(array, ()))

    def resize(self, array, size):
        resized = memoryview(filled(size, 0))
        kept = min(size, self.size(array))
        resized[:kept] = self._arrays.get(array, resized)[:kept]
        self._arrays[array] = resized
        weights = (index * GOLDEN & MASK for index in range(len(self._weights), size))
        self._weights.extend(weight ^ weight >> 32 | 1 for weight in weights)

    def write(self, array, first, count, stamp):
        cells = self._arrays[array][first:first + count]
        if self._undo is not None:
            self._undo.append((cells, cells.tobytes()))
        cells[:] = filled(len(cells), stamp)

    def digest(self, array, first, count):
        cells = self._arrays[array][first:first + count]
        return fold(dot(cells, memoryview(self._weights)[first:first + len(cells)]))

    def describe(self, array, first, count, runs=6):
        """As the client spells out what it saw."""
        cells = enumerate(self._arrays[array][first:first + count], first)
        starts = (next(run) for _, run in itertools.groupby(cells, operator.itemgetter(1)))
        return " ".join(f"{start}:{stamp:x}" for start, stamp in itertools.islice(starts, runs))

    @contextlib.contextmanager
    def trial(self):
        """Whatever is written or resized inside is forgotten."""
        arrays, outer, self._undo = dict(self._arrays), self._undo, []
        yield
        for cells, before in reversed(self._undo):
            cells[:] = packed("Q", before)
        self._arrays, self._undo = arrays, outer
