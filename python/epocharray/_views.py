"""The views of `read`, `write` and `overwrite`.

Each is a copy of at most one block, so a program may keep it, or any slice of it, for as long as it
likes. Python never gets a pointer into the cache.
"""
import threading
import weakref
from typing import Any, Callable, Optional

import numpy as np
from numpy.typing import NDArray

from . import _native
from ._places import Place, locked


class _OpenRead:
    """A view whose `with` block has not ended. Its checkout makes it count against the cache."""

    def __init__(self, place: Place, pin: _native.Pin) -> None:
        self.place, self._lock = place, threading.Lock()
        self._pin: Optional[_native.Pin] = pin
        with self._lock:
            _open_reads[id(self)] = self  # First, so that it misses no other thread's write.
            self.memory = pin.copy()
            self._writable = self.memory[:]
            self.memory.setflags(write=False)

    def refresh(self) -> None:
        with self._lock:
            if self._pin is not None:
                self._writable[:] = self._pin.copy()

    def close(self) -> None:
        with self._lock:
            self._pin = None


_open_reads: "weakref.WeakValueDictionary[int, _OpenRead]" = weakref.WeakValueDictionary()


def show_write(place: Callable[[], Place]) -> None:
    """Within its block, a view shows this worker's writes. Call it after each."""
    if references := _open_reads.valuerefs():
        written = place()
        for reference in references:
            if (read := reference()) and read.place.meets(written):
                read.refresh()


class Read:
    """Gives a read-only array to a `with` statement."""

    def __init__(self, place: Place, fetch: Callable[[], _native.Pin],
                 shape: tuple[int, ...], dtype: np.dtype[Any]) -> None:
        self._place, self._fetch, self._shape, self._dtype = place, fetch, shape, dtype
        self._reads: list[_OpenRead] = []

    def __enter__(self) -> NDArray[Any]:
        read = _OpenRead(self._place, self._fetch())
        self._reads.append(read)
        return np.ndarray(self._shape, self._dtype, read.memory)

    def __exit__(self, *_: object) -> None:
        self._reads.pop().close()


class Write:
    """Gives a private array to a `with` statement, and writes it unless the block raises."""

    def __init__(self, place: Place, take: Callable[[], _native.OpenWrite]) -> None:
        self._place, self._take = place, take
        self._writes: list[_native.OpenWrite] = []

    def __enter__(self) -> NDArray[Any]:
        write = self._take()
        self._writes.append(write)
        return write.view

    def __exit__(self, error_type: Optional[type[BaseException]], *_: object) -> None:
        write = self._writes.pop()
        write.view.setflags(write=False)
        try:
            if error_type is None:
                with locked(self._place):
                    write.release()
                show_write(lambda: self._place)
        finally:
            write.cancel()  # It does nothing after a release.
