"""Rows of an array, and the lock under which a thread changes only a part of each."""
import contextlib
import threading
from typing import Iterator, NamedTuple

from ._selection import Axis


class Place(NamedTuple):
    """The rows [begin, end) of the array of that name."""
    array: str
    begin: int
    end: int

    @staticmethod
    def covering(array: str, rows: Axis) -> "Place":
        if isinstance(rows, range):
            return Place(array, min(rows[0], rows[-1]), max(rows[0], rows[-1]) + 1)
        return Place(array, int(rows.min()), int(rows.max()) + 1)

    def meets(self, other: "Place") -> bool:
        return self.array == other.array and self.begin < other.end and other.begin < self.end


_locked: list[Place] = []
_unlocked = threading.Condition()


@contextlib.contextmanager
def locked(place: Place) -> Iterator[None]:
    """The store writes whole records. To change a column, a thread reads them and puts them back,
    and no other thread may change another column in between."""
    with _unlocked:
        while any(map(place.meets, _locked)):
            _unlocked.wait()
        _locked.append(place)
    try:
        yield
    finally:
        with _unlocked:
            _locked.remove(place)
            _unlocked.notify_all()
