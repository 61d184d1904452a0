"""Which attempt a coroutine works for.

The library takes all that runs on the body's thread for work of the running attempt. But an event
loop also resumes the tasks that an aborted attempt has left in it. So an abort lists all tasks.
A callback is known by its context, where the attempt is kept too. That would not do for tasks: a
coroutine that calls `sync` can change no context but its own, and an `asyncio.Runner` keeps one.
"""
import contextlib
import contextvars
import gc
import sys
import threading
import weakref
from typing import TYPE_CHECKING, Any, Container, Iterator, Optional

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

    def abort(self) -> None:
        if not self.is_aborted:
            self.is_aborted = True
            self.take_tasks()

    def take_tasks(self, running: "Optional[asyncio.AbstractEventLoop]" = None,
                   spared: "Container[asyncio.Task[Any]]" = ()) -> None:
        """Takes the tasks of `running`, and of all loops that are not running, for its own."""
        for loop in _event_loops():
            if loop.is_closed() or (loop.is_running() and loop is not running):
                continue
            _listed_loops.add(loop)
            _old_tasks.update((task, self) for task in _tasks_of(loop) if task not in spared)
            if not isinstance(factory := loop.get_task_factory(), _TaskFactory):
                loop.set_task_factory(_TaskFactory(factory))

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
_listed_loops: "weakref.WeakSet[asyncio.AbstractEventLoop]" = weakref.WeakSet()


def _event_loops() -> "list[asyncio.AbstractEventLoop]":
    """asyncio keeps no list of them."""
    kind = getattr(sys.modules.get("asyncio"), "AbstractEventLoop", None)
    return [each for each in gc.get_objects() if issubclass(type(each), kind)] if kind else []


def _tasks_of(loop: "asyncio.AbstractEventLoop") -> "set[asyncio.Task[Any]]":
    return set(sys.modules["asyncio"].all_tasks(loop))


def _current_task() -> "Optional[asyncio.Task[Any]]":
    try:
        task: Optional[asyncio.Task[Any]] = (
            sys.modules["asyncio"].current_task() if "asyncio" in sys.modules else None)
    except (AttributeError, RuntimeError):  # It is being imported, or no event loop is running.
        return None
    return task


def _callers_attempt() -> Optional[Attempt]:
    task = _current_task() if _listed_loops else None
    if task is not None and task.get_loop() in _listed_loops:
        return _old_tasks.get(task)
    return _current.get(None)


def lead() -> "Optional[asyncio.Task[Any]]":
    """A task that runs a phase, syncs or recovers is no old work. Returns it."""
    if (task := _current_task()) is not None:
        _old_tasks.pop(task, None)
    return task


class _TaskFactory:
    """Hands an aborted attempt on to the tasks that its work makes."""

    def __init__(self, former: Any) -> None:
        self._former = former

    def __call__(self, loop: "asyncio.AbstractEventLoop", coroutine: Any, **options: Any) -> Any:
        attempt, plain = _callers_attempt(), sys.modules["asyncio"].Task
        if attempt and attempt.is_aborted:
            options.pop("eager_start", None)  # It must not run before it is listed.
            task = plain(coroutine, loop=loop, **options)
            _old_tasks[task] = attempt
            return task
        if self._former is None:
            return plain(coroutine, loop=loop, **options)
        return self._former(loop, coroutine, **options)


class OwnLoop:
    """The attempts of a program that calls `sync` and `recover` itself."""

    def __init__(self, job: _native.Job) -> None:
        self._job = job
        # The tasks that have made those calls, and those that may be awaiting them.
        self._spared: "weakref.WeakSet[asyncio.Task[Any]]" = weakref.WeakSet()
        self.begin_attempt()

    def begin_attempt(self) -> None:
        leader = lead()
        self._leaders = {leader or threading.current_thread()}
        if leader is not None:
            self._spared.update(_tasks_of(leader.get_loop()))
        self._attempt, self._generation = Attempt(self._job), self._job.generation()
        self._attempt.enter()

    def note_leader(self) -> "Optional[asyncio.Task[Any]]":
        if (leader := lead()) is not None:
            self._spared.add(leader)
        return leader

    def after_recover(self) -> None:
        task = self.note_leader()
        leader = task or threading.current_thread()
        if self._job.generation() == self._generation:
            self._leaders.add(leader)
            return self._attempt.enter()  # Another task may have seen to the last abort.
        # Any other leader keeps the attempt in its context, and must be able to go on.
        self._attempt.is_aborted = all(not isinstance(other, threading.Thread) and other.done()
                                       for other in self._leaders - {leader})
        if task is not None:
            self._spared.update(filter(_is_main_task, _tasks_of(task.get_loop())))
        aborted = Attempt(self._job)
        aborted.is_aborted = True
        aborted.take_tasks(None if task is None else task.get_loop(), self._spared)
        return self.begin_attempt()


def _is_main_task(task: "asyncio.Task[Any]") -> bool:
    """Whether `asyncio.run` or `run_until_complete` is waiting for it. Only its callback tells."""
    return any(getattr(callback, "__name__", "") == "_run_until_complete_cb"
               for callback, _ in getattr(task, "_callbacks", None) or ())


def check(named: Optional[Attempt]) -> None:
    """Call it before a change, with the attempt that its handle names. Raises EpochAborted."""
    if attempt := named or _callers_attempt():
        attempt.check()
