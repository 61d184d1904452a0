"""Which attempt a coroutine works for.

The library takes all that runs on the body's thread for work of the running attempt. But an event
loop also resumes the tasks that an aborted attempt has left in it. So an abort lists all tasks.
It also marks the contexts of the callbacks that are waiting. That would not do for tasks, which may
share a context with later ones, as those of an `asyncio.Runner` do. Plain generators have no
context, so they are listed too.
"""
import contextlib
import contextvars
import functools
import gc
import inspect
import sys
import threading
import types
import weakref
from typing import TYPE_CHECKING, Any, Container, Iterable, Iterator, Optional

from . import _native
from .errors import UsageError

if TYPE_CHECKING:  # A program without tasks need not wait for this import.
    import asyncio


class Attempt:
    of_old_generators: "Optional[_Unnamed]" = None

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
            self._take_generators()

    def _take_generators(self) -> None:
        """Those that are running drive the program."""
        for each in gc.get_objects():
            if type(each) is types.GeneratorType and not each.gi_running and each.gi_frame:
                _old_generators[id(each.gi_frame)] = each
        Attempt.of_old_generators = _Unnamed(self._job, "a generator that is older than an abort")

    def take_tasks(self, running: "Optional[asyncio.AbstractEventLoop]" = None,
                   spared: "Container[asyncio.Task[Any]]" = ()) -> None:
        """Takes the tasks and callbacks of `running`, and of all idle loops, for its own."""
        loops, handles, futures = _all_of_asyncio("AbstractEventLoop", "Handle", "Future")
        for loop in loops:
            if loop.is_closed() or (loop.is_running() and loop is not running):
                continue
            _listed_loops.add(loop)
            _mark_calls_of_threads(loop, _Unnamed(self._job, "what a thread handed to asyncio"))
            _old_tasks.update((task, self) for task in _tasks_of(loop) if task not in spared)
            for context in _contexts_of_callbacks(loop, handles, futures):
                with contextlib.suppress(RuntimeError):  # It is the caller's own.
                    context.run(self.enter)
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
# The generators that were unfinished at an abort, by the ids of their frames.
_old_generators: "weakref.WeakValueDictionary[int, Any]" = weakref.WeakValueDictionary()


class _Unnamed(Attempt):
    """For work that may be an aborted attempt's or not. To drop it would be as wrong as to count
    it, so its change fails the phase."""

    def __init__(self, job: _native.Job, who: str) -> None:
        super().__init__(job)
        self._who = who

    def check(self) -> None:
        cause = (f"a change was made by {self._who}, and may be an aborted attempt's work. Give it "
                 "a handle, from `on` or `reductions`")
        self._job.note_half_done(cause)
        raise UsageError(cause)


def _mark_calls_of_threads(loop: Any, unnamed: _Unnamed) -> None:
    call_soon = type(loop).call_soon_threadsafe

    def call_marked(callback: Any, *args: Any, context: Any = None) -> Any:
        if context is None and _current.get(None) is None:
            context = contextvars.copy_context()
            context.run(unnamed.enter)
        return call_soon(loop, callback, *args, context=context)
    with contextlib.suppress(AttributeError):
        loop.call_soon_threadsafe = call_marked


def _is_in_old_generator() -> bool:
    """Only within a body: such a generator may also run phases of its own, or enclose one."""
    frame: Optional[types.FrameType] = sys._getframe()
    has_met_one = False
    while frame is not None:
        if frame.f_code.co_flags & inspect.CO_GENERATOR:
            has_met_one |= getattr(_old_generators.get(id(frame)), "gi_frame", None) is frame
        elif (frame.f_code.co_name in ("run_body", "run_item")
              and frame.f_globals.get("__package__") == __package__):
            return has_met_one
        frame = frame.f_back
    return False


def _all_of_asyncio(*classes: str) -> list[list[Any]]:
    """The objects of each of those classes. asyncio keeps no lists of them."""
    kinds = tuple(getattr(sys.modules.get("asyncio"), name, ()) for name in classes)
    found = [each for each in gc.get_objects() if issubclass(type(each), kinds)] if kinds[0] else []
    return [[each for each in found if isinstance(each, kind)] for kind in kinds]


def _contexts_of_callbacks(loop: "asyncio.AbstractEventLoop", handles: Iterable[Any],
                           futures: Iterable[Any]) -> list[contextvars.Context]:
    """Of those that the loop or its futures are still to call, other than to resume a task."""
    waiting = [(each._callback, each._context) for each in handles
               if getattr(each, "_loop", None) is loop and hasattr(each, "_callback")]
    for future in futures:
        if getattr(future, "_loop", None) is loop:
            waiting += future._callbacks or ()
    return [context for callback, context in waiting
            if not isinstance(getattr(callback, "__self__", None), sys.modules["asyncio"].Task)]


def _tasks_awaiting(task: "asyncio.Task[Any]") -> "list[asyncio.Task[Any]]":
    """Itself, and those that its end would wake, also through `gather`, `wait` or a TaskGroup."""
    library = sys.modules["asyncio"]
    reached: dict[int, Any] = {}
    pending: list[Any] = [task]
    while pending:
        if id(link := pending.pop()) in reached:
            continue
        reached[id(link)] = link
        if isinstance(link, library.Future):
            pending += (callback for callback, _ in link._callbacks or ())
        elif isinstance(link, functools.partial):
            pending += link.args
        elif isinstance(link, types.FunctionType) and link.__module__ == "asyncio.tasks":
            pending += gc.get_referents(*link.__closure__ or ())
        elif isinstance(link, (types.MethodType, types.BuiltinMethodType)):
            pending.append(getattr(link.__self__, "_parent_task", link.__self__))
    return [each for each in reached.values() if isinstance(each, library.Task)]


def _tasks_of(loop: "asyncio.AbstractEventLoop") -> "set[asyncio.Task[Any]]":
    return set(sys.modules["asyncio"].all_tasks(loop))


def _current_task() -> "Optional[asyncio.Task[Any]]":
    try:
        task: Optional[asyncio.Task[Any]] = (
            sys.modules["asyncio"].current_task() if "asyncio" in sys.modules else None)
    except (AttributeError, RuntimeError):  # It is being imported, or no event loop is running.
        return None
    return task


def caller() -> object:
    """The running task, or else the thread."""
    return _current_task() or threading.current_thread()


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
        if attempt and (attempt.is_aborted or isinstance(attempt, _Unnamed)):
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
        # The tasks that have made those calls, and those that were awaiting them.
        self._spared: "weakref.WeakSet[asyncio.Task[Any]]" = weakref.WeakSet()
        self.begin_attempt()

    def begin_attempt(self) -> None:
        self._leaders = {self.note_leader() or threading.current_thread()}
        self._attempt, self._generation = Attempt(self._job), self._job.generation()
        self._attempt.enter()

    def note_leader(self) -> "Optional[asyncio.Task[Any]]":
        if (leader := lead()) is not None:
            self._spared.update(_tasks_awaiting(leader))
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
    if named is None and _old_generators and _is_in_old_generator():
        named = Attempt.of_old_generators
    if attempt := named or _callers_attempt():
        attempt.check()
