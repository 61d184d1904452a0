"""Which attempt a coroutine works for.

The library takes all that runs on the body's thread for work of the running attempt. But an event
loop also resumes the tasks that an aborted attempt has left in it. A task copies its context when
it is made, so the attempt is kept there. But a coroutine that calls `sync` or `recover` can change
no context but its own. So the tasks of such a coroutine's event loop are listed too.
"""
import contextlib
import contextvars
import sys
import weakref
from typing import TYPE_CHECKING, Any, Iterator, Optional

from . import _native

if TYPE_CHECKING:  # A program without tasks need not wait for this import.
    import asyncio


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
# The tasks that aborted attempts have left, whatever their contexts say.
_old_tasks: "weakref.WeakKeyDictionary[asyncio.Task[Any], Attempt]" = weakref.WeakKeyDictionary()


def _current_task() -> "Optional[asyncio.Task[Any]]":
    try:
        task: Optional[asyncio.Task[Any]] = (
            sys.modules["asyncio"].current_task() if "asyncio" in sys.modules else None)
    except (AttributeError, RuntimeError):  # It is being imported, or no event loop is running.
        return None
    return task


def _attempt_of_old_task() -> Optional[Attempt]:
    task = _current_task() if _old_tasks else None
    return None if task is None else _old_tasks.get(task)


class _TaskFactory:
    """Hands an old task's attempt on to the tasks that it makes."""

    def __init__(self, former: Any) -> None:
        self._former = former

    def __call__(self, loop: "asyncio.AbstractEventLoop", coroutine: Any, **options: Any) -> Any:
        if attempt := _attempt_of_old_task():
            attempt.enter()
        if self._former is None:
            return sys.modules["asyncio"].Task(coroutine, loop=loop, **options)
        return self._former(loop, coroutine, **options)


class OwnLoop:
    """The attempts of a program that calls `sync` and `recover` itself. A task that makes those
    calls leads, and is no attempt's old work."""

    def __init__(self, job: _native.Job) -> None:
        self._job = job
        self._loops: "weakref.WeakSet[asyncio.AbstractEventLoop]" = weakref.WeakSet()
        self._known: "weakref.WeakSet[asyncio.Task[Any]]" = weakref.WeakSet()
        self.begin_attempt()

    def begin_attempt(self) -> None:
        self._leaders = {self._lead()}  # None stands for the code outside all tasks.
        self._known.update(self._new_tasks())
        self._attempt, self._generation = Attempt(self._job), self._job.generation()
        self._attempt.enter()

    def after_recover(self) -> None:
        leader = self._lead()
        if self._job.generation() == self._generation:
            self._leaders.add(leader)
            return self._attempt.enter()  # Another task may have seen to the last abort.
        # Any other leader keeps the attempt in its context, and must be able to go on.
        if all(other is not None and other.done() for other in self._leaders - {leader}):
            self._attempt.is_aborted = True
        aborted = Attempt(self._job)
        aborted.is_aborted = True
        for task in self._new_tasks():
            _old_tasks[task] = aborted
            if not isinstance(factory := task.get_loop().get_task_factory(), _TaskFactory):
                task.get_loop().set_task_factory(_TaskFactory(factory))
        return self.begin_attempt()

    def _lead(self) -> "Optional[asyncio.Task[Any]]":
        if (task := _current_task()) is not None:
            self._loops.add(task.get_loop())
            self._known.add(task)
            _old_tasks.pop(task, None)
        return task

    def _new_tasks(self) -> "list[asyncio.Task[Any]]":
        return [task for loop in self._loops for task in sys.modules["asyncio"].all_tasks(loop)
                if task not in self._known]


def check(named: Optional[Attempt]) -> None:
    """Call it before a change, with the attempt that its handle names. Raises EpochAborted."""
    if attempt := named or _attempt_of_old_task() or _current.get(None):
        attempt.check()
