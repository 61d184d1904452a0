"""Which attempt a coroutine works for.

The library takes all that runs on the body's thread for work of the running attempt. But an event
loop also resumes the tasks that an aborted attempt has left in it. A task copies its context when
it is made, so the attempt is kept there.
"""
import contextlib
import contextvars
from typing import Iterator, Optional

from . import _native


class Attempt:
    def __init__(self, job: _native.Job) -> None:
        self._job, self.is_aborted = job, False

    def check(self) -> None:
        if self.is_aborted and self._job.is_open():
            self._job.refuse_old_work(
                "this work was begun by an attempt that was aborted, so it can change nothing. "
                "A task that serves later attempts needs their handles, from `on` and `reductions`")

    def enter(self) -> None:
        """From now on the caller works for this attempt, and so do the tasks that it makes."""
        _current.set(self)

    @contextlib.contextmanager
    def entered(self) -> Iterator[None]:
        before = _current.set(self)
        try:
            yield
        finally:
            _current.reset(before)


_current: contextvars.ContextVar[Attempt] = contextvars.ContextVar("epocharray's attempt")


def check(named: Optional[Attempt]) -> None:
    """Call it before a change, with the attempt that its handle names. Raises EpochAborted."""
    if attempt := named or _current.get(None):
        attempt.check()
