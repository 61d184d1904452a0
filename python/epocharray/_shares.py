"""A share feeds one loop, and an item is done when that loop asks for the next.

Python tells an iterator nothing of a `break` or an exception. But a loop that has ended asks for
nothing more, and the library sees that, unless another loop goes on in its place.
"""
import inspect
import sys
from types import FrameType
from typing import Iterator, Optional, TypeVar

from . import _native
from .errors import UsageError

Item = TypeVar("Item")

_SECOND_LOOP = ("a share feeds one loop, and a second has asked it for an item. For several "
                "threads use `for_each`, and in place of batches use larger items")


def _asking_lines(frame: Optional[FrameType]) -> list[tuple[FrameType, int]]:
    """The call and line that want an item, and those of the generators that pass it on."""
    lines = []
    while frame is not None:
        if frame.f_code.co_name != "__next__":  # A wrapper makes a new such call for each item.
            lines.append((frame, frame.f_lineno))
            if not frame.f_code.co_flags & (inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR):
                break
        frame = frame.f_back
    return lines


class OneLoop(Iterator[Item]):
    """Gives `items` to the first loop that asks. Any other is refused, and fails the attempt.

    Each loop gets an iterator of its own. Loops that share a wrapper, such as an `enumerate`,
    differ only in where they ask from.
    """

    def __init__(self, items: Iterator[Item], job: _native.Job, attempt: _native.Reductions,
                 first_asker: Optional[list[object]] = None) -> None:
        self._items, self._job, self._attempt = items, job, attempt
        self._first_asker = [] if first_asker is None else first_asker  # Shared by all iterators.

    def __iter__(self) -> Iterator[Item]:
        return OneLoop(self._items, self._job, self._attempt, self._first_asker)

    def __next__(self) -> Item:
        asker = [self, *_asking_lines(sys._getframe().f_back)]
        if not self._first_asker:
            self._first_asker += asker
        if asker != self._first_asker:
            self._attempt.check_attempt_is_running()  # Old work must not spoil the retry.
            self._job.note_half_done(_SECOND_LOOP)
            raise UsageError(_SECOND_LOOP)
        return next(self._items)

    def forget(self) -> None:
        """Call it once the share has ended. Frees the loop's variables, which may be large."""
        self._first_asker.clear()
