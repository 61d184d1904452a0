"""What a late task reads back of its dropped writes (see _threads.py)."""
from collections import Counter
from typing import Any, Iterator

import numpy as np
from numpy.typing import NDArray

from . import _native

Bytes = NDArray[np.uint8]

_PAGE_BYTES = 4096
# A place that is written more often than this is kept.
_MOST_LOST_WRITES = 4
_MOST_COUNTED_PLACES = 1 << 18


class KeptWrites:
    """A task that rewrites rows until they have converged ends only if it sees its writes. So those
    that it makes again and again are kept, and laid over what it reads. Keeping all would take as
    much memory as any task writes. It is for one thread.

    `starts` and the values are as for the array's `put` and `get`.
    """

    def __init__(self) -> None:
        self._counts: Counter[int] = Counter()  # By the hash of the place.
        # By array and number: the page's bytes, and which of them are written.
        self._pages: dict[tuple[str, int], tuple[Bytes, NDArray[np.bool_]]] = {}

    def put(self, array: _native.Array, starts: Any, values: NDArray[Any]) -> None:
        if len(self._counts) >= _MOST_COUNTED_PLACES:
            self._counts.clear()
        place = hash((array.name, np.asarray(starts, np.int64).tobytes(), values.nbytes))
        self._counts[place] += 1
        if self._counts[place] <= _MOST_LOST_WRITES:
            return
        for page, within, part in _parts(array, starts, values):
            if page not in self._pages:
                self._pages[page] = np.empty(_PAGE_BYTES, np.uint8), np.zeros(_PAGE_BYTES, bool)
            kept, is_written = self._pages[page]
            kept[within], is_written[within] = part, True

    def lay_over(self, array: _native.Array, starts: Any, values: NDArray[Any]) -> None:
        if not self._pages:
            return
        for page, within, part in _parts(array, starts, values):
            if page in self._pages:
                kept, is_written = self._pages[page]
                np.copyto(part, kept[within], where=is_written[within])


def _parts(array: _native.Array, starts: Any,
           values: NDArray[Any]) -> Iterator[tuple[tuple[str, int], slice, Bytes]]:
    """Cuts the bytes of `values` where pages end. Yields each part's page, its place there, and it."""
    if values.nbytes == 0:
        return
    name, record_bytes = array.name, array.record_bytes
    for start, rest in zip(starts, values.reshape(len(starts), -1).view(np.uint8)):
        number, offset = divmod(int(start) * record_bytes, _PAGE_BYTES)
        while len(rest) > 0:
            part, rest = rest[:_PAGE_BYTES - offset], rest[_PAGE_BYTES - offset:]
            yield (name, number), slice(offset, offset + len(part)), part
            number, offset = number + 1, 0
