"""Tasks that outlive an attempt at a phase.

When a body raises, the tasks that it has given to a pool run on. Their writes name no attempt, and
would count in the next one. So `ThreadPoolExecutor.submit` is wrapped, to hand on the attempt for
which its caller works. A thread belongs to no attempt, since it may rightly serve the next one too.
"""
import functools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable, Optional

from .errors import UsageError


class Attempt:
    """Put it around a body. If that raises, the changes that its tasks are in end first."""

    def __init__(self) -> None:
        self.has_raised = False
        self.writers: set[int] = set()  # The threads that are in a change.
        self._process = os.getpid()

    def __enter__(self) -> None:
        _local.attempt = self

    def __exit__(self, error_type: Optional[type[BaseException]], *_: object) -> None:
        _local.attempt = None
        if error_type is None or os.getpid() != self._process:  # A forked child has no threads.
            return
        self.has_raised = True
        while self.writers - {threading.get_ident()}:
            time.sleep(0.001)


class _Local(threading.local):
    attempt: Optional[Attempt] = None


_local = _Local()


class _Change:
    def __enter__(self) -> None:
        mine = _local.attempt
        if mine is None:
            return
        mine.writers.add(threading.get_ident())  # First, so that Attempt waits or this raises.
        if mine.has_raised:
            self.__exit__()
            raise UsageError("this task was submitted by a phase's body that has since raised, "
                             "so it may change nothing more")

    def __exit__(self, *_: object) -> None:
        if _local.attempt is not None:
            _local.attempt.writers.discard(threading.get_ident())


# Put `with change:` around each call that writes or contributes.
change = _Change()


def in_callers_attempt(function: Callable[..., Any]) -> Callable[..., Any]:
    """`function`, for another thread. That stays in the attempt, for a future's callbacks."""
    callers = _local.attempt

    def call(*arguments: Any, **keywords: Any) -> Any:
        _local.attempt = callers
        return function(*arguments, **keywords)
    return call


@functools.cache
def wrap_pools() -> None:
    plain_submit = ThreadPoolExecutor.submit

    @functools.wraps(plain_submit)
    def submit(pool: ThreadPoolExecutor, task: Any, /, *arguments: Any, **keywords: Any) -> Any:
        return plain_submit(pool, in_callers_attempt(task), *arguments, **keywords)

    setattr(ThreadPoolExecutor, "submit", submit)
