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
_KEPT_ITERATOR = (
    "a share feeds one loop, and this one could be entered again unnoticed, since its iterator was "
    "made elsewhere. Loop over the share itself, or wrap it in the loop's own statement, as in "
    "`for i, item in enumerate(phase.share(n))` or `for item in generator(phase.share(n))`")
_COMPREHENSIONS = ("<listcomp>", "<setcomp>", "<dictcomp>")  # Calls of their own before 3.12.

Line = tuple[FrameType, int]


def _asking_lines(frame: Optional[FrameType]) -> list[Line]:
    """The lines of the generators that pass an item on, and last that of the loop that wants it."""
    lines = []
    while frame is not None:
        code = frame.f_code
        if code.co_name != "__next__":  # A wrapper makes a new such call for each item.
            lines.append((frame, frame.f_lineno))
            if not (code.co_flags & (inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR)
                    or code.co_name in _COMPREHENSIONS):
                break
        frame = frame.f_back
    return lines


def _calling_line() -> Line:
    """The line of the program that has called into this package."""
    frame = sys._getframe()
    while frame.f_back is not None and frame.f_globals.get("__package__") == __package__:
        frame = frame.f_back
    return frame, frame.f_lineno


class OneLoop(Iterator[Item]):
    """Gives `items` to the first loop that asks. Any other is refused, and fails the attempt.

    Each loop gets an iterator of its own. A wrapper, such as an `enumerate`, would hide that, so
    the loop's own statement must have made the share or its iterator. Entering that statement again
    then makes another.
    """

    def __init__(self, items: Iterator[Item], job: _native.Job, attempt: _native.Reductions,
                 made_at: Optional[list[Line]] = None,
                 first_asker: Optional[list[object]] = None) -> None:
        self._items, self._job, self._attempt = items, job, attempt
        self._made_at = [_calling_line()] if made_at is None else made_at
        self._first_asker = [] if first_asker is None else first_asker  # Shared by all iterators.

    def __iter__(self) -> Iterator[Item]:
        caller = sys._getframe(1)
        return OneLoop(self._items, self._job, self._attempt,
                       [*self._made_at, (caller, caller.f_lineno)], self._first_asker)

    def __next__(self) -> Item:
        lines = _asking_lines(sys._getframe().f_back)
        if not self._first_asker:
            # A share that has ended has no `_made_at`, and refuses with its own cause.
            if self._made_at and not (lines and self._was_made_by(*lines[-1])):
                self._refuse(_KEPT_ITERATOR)
            self._first_asker += [self, *lines]
        if [self, *lines] != self._first_asker:
            self._refuse(_SECOND_LOOP)
        return next(self._items)

    def _was_made_by(self, frame: FrameType, line: int) -> bool:
        """Whether the statement that begins on `line` has made this. It may have several lines."""
        return any(maker is frame and made_on >= line for maker, made_on in self._made_at)

    def _refuse(self, cause: str) -> None:
        self._attempt.check_attempt_is_running()  # Old work must not spoil the retry.
        self._job.note_half_done(cause)
        raise UsageError(cause)

    def forget(self) -> None:
        """Call it once the share has ended. Frees the loop's variables, which may be large."""
        self._first_asker.clear()
        self._made_at.clear()
