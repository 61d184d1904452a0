"""Tasks that outlive an attempt at a phase.

When a body raises, the tasks that it has given to a pool run on. Their writes name no attempt, and
would count in a later one. So `ThreadPoolExecutor.submit` is wrapped, to hand on the attempt for
which its caller works, and the writes of such a *late* task are dropped.

But a late task may have been given new work, say through a queue. So no attempt counts in which a
write was dropped. It is repeated until the task is over, and if that never comes, the phase fails.
Other threads belong to no attempt: src/api/leftover_work.h deals with them.
"""
import contextlib
import functools
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable, Iterator, Optional, TypeVar

from ._kept_writes import KeptWrites
from .errors import UsageError

Result = TypeVar("Result")

# A late task that writes in so many whole attempts, and never between them, serves those attempts.
_MOST_SPOILED_ATTEMPTS = 4
_REMEDY = "A task that is to serve later attempts must be submitted outside any phase"


class _Attempt:
    def __init__(self) -> None:
        self.has_raised = False
        self.has_warned = False
        self.writers: set[int] = set()  # The threads that are in a change.


class _Task:
    """A body, or a task together with those that it submits once it is late."""

    def __init__(self, attempt: _Attempt) -> None:
        self.attempt = attempt
        self.spoiled_attempts = 0


class _Local(threading.local):
    task: Optional[_Task] = None
    # The thread's kept writes, and the `_dropped` of the attempt that they belong to.
    kept: Optional[tuple[KeptWrites, set[_Task]]] = None


_local = _Local()
# The late tasks whose writes the running attempt lacks. None if no attempt is to be served.
_dropped: Optional[set[_Task]] = None


@contextlib.contextmanager
def phase() -> Iterator[None]:
    """Put it around all attempts at a phase."""
    global _dropped
    try:
        yield
    finally:
        if _local.task is None:  # Otherwise this was a mistaken call inside a body.
            _dropped = None


def run_attempt(body: Callable[[], object]) -> bool:
    """Returns whether the attempt must be repeated. If `body` raises, the changes that its tasks are
    in end first."""
    global _dropped
    attempt, process = _Attempt(), os.getpid()
    dropped: set[_Task] = set()
    _dropped = dropped
    _local.task = _Task(attempt)
    try:
        body()
    except BaseException:
        attempt.has_raised = True
        # A forked child has no threads.
        while os.getpid() == process and attempt.writers - {threading.get_ident()}:
            time.sleep(0.001)
        raise
    finally:
        _local.task = None
    _dropped = None
    return _judge(list(dropped))


def _judge(dropped: list[_Task]) -> bool:
    if not dropped:
        return False
    for task in dropped:
        task.spoiled_attempts += 1
    spoiled = max(task.spoiled_attempts for task in dropped)
    if spoiled >= _MOST_SPOILED_ATTEMPTS:
        raise UsageError("a task that an aborted attempt gave to a ThreadPoolExecutor has gone on "
                         f"writing in {spoiled} later ones, where it can't count. {_REMEDY}")
    time.sleep(spoiled - 1)  # A task that writes now serves no body, and is ended by its error.
    return True


def change(call: Callable[..., Result], *arguments: Any) -> Optional[Result]:
    """Make each call that writes or contributes through this. Returns None if it was dropped."""
    task = _local.task
    if task is None:
        return call(*arguments)
    attempt = task.attempt
    attempt.writers.add(threading.get_ident())  # First, so that the body waits or this is late.
    try:
        if not attempt.has_raised:
            return call(*arguments)
    finally:
        attempt.writers.discard(threading.get_ident())
    dropped = _dropped
    if dropped is None:
        raise _refusal(attempt)
    dropped.add(task)
    if _local.kept is None or _local.kept[1] is not dropped:
        _local.kept = KeptWrites(), dropped
    return None


def kept_writes() -> Optional[KeptWrites]:
    """None unless the running attempt has dropped a write of this task. So no attempt counts in
    which they are read."""
    kept = _local.kept
    return kept[0] if kept is not None and kept[1] is _dropped else None


def _refusal(attempt: _Attempt) -> UsageError:
    message = ("a task was submitted by a phase's body that has since raised, so it may change "
               f"nothing more. {_REMEDY}")
    if not attempt.has_warned:  # Nobody may ever look at the task's future.
        attempt.has_warned = True
        print("epocharray:", message, file=sys.stderr)
    return UsageError(message)


def in_callers_attempt(function: Callable[..., Any]) -> Callable[..., Any]:
    """`function`, for another thread. That stays in the attempt, for a future's callbacks."""
    task = _local.task
    if task is not None and not task.attempt.has_raised:
        task = _Task(task.attempt)

    def call(*arguments: Any, **keywords: Any) -> Any:
        _local.task, _local.kept = task, None
        try:
            return function(*arguments, **keywords)
        finally:
            _local.kept = None
    return call


@functools.cache
def wrap_pools() -> None:
    plain_submit = ThreadPoolExecutor.submit

    @functools.wraps(plain_submit)
    def submit(pool: ThreadPoolExecutor, task: Any, /, *arguments: Any, **keywords: Any) -> Any:
        return plain_submit(pool, in_callers_attempt(task), *arguments, **keywords)

    setattr(ThreadPoolExecutor, "submit", submit)
