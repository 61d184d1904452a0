"""Which of asyncio's tasks and callbacks may change the store without a handle.

The library takes all that runs on the body's thread for work of the running attempt. But an event
loop also resumes what an aborted attempt has left in it. So an abort marks the context of all work
that is pending, and asyncio hands that mark on to the tasks and callbacks which this work makes.

Work that is marked can change nothing, unless it *leads*: it has called `sync`, `recover` or
`phase`, or has made a task that did. Nothing else tells a program's driver from its old work. So
a driver that has not shown itself yet is refused too, and the `recover` that follows clears it.
"""
import contextlib
import contextvars
import gc
import sys
import threading
import weakref
from typing import TYPE_CHECKING, Any, Coroutine, Iterable, Iterator, Optional

if TYPE_CHECKING:  # A program without tasks need not wait for this import.
    import asyncio


class Work:
    """A task or callback, with all that it makes until the next sync or abort marks that."""

    def __init__(self, context: contextvars.Context) -> None:
        maker = context.get(_work)
        self.context = weakref.ref(context)
        self.maker: Optional[weakref.ref[Work]] = None if maker is None else weakref.ref(maker)
        self.leads = self.was_pending = self.was_refused = False
        self.hides_mark = False  # Of its context, while it runs a step there.
        # It may be an aborted attempt's or not. To drop its change is as wrong as to count it.
        self.is_doubtful: bool = maker is not None and maker.is_doubtful and not maker.leads

    def is_old(self) -> bool:
        return self.was_pending and not self.leads


_work: contextvars.ContextVar[Work] = contextvars.ContextVar("epocharray's work")
_aborts = 0
# A thread's context is out of an abort's reach. If this is behind, the thread may be an old one.
_aborts_seen = contextvars.ContextVar("epocharray's aborts", default=0)
_old_threads: "weakref.WeakSet[threading.Thread]" = weakref.WeakSet()  # Alive at an abort.
# New tasks that were given a context which is marked.
_guests: "weakref.WeakSet[_Guest]" = weakref.WeakSet()


def current_work() -> Optional[Work]:
    return _work.get(None)


def current_task() -> "Optional[asyncio.Task[Any]]":
    try:
        task: Optional[asyncio.Task[Any]] = (
            sys.modules["asyncio"].current_task() if "asyncio" in sys.modules else None)
    except (AttributeError, RuntimeError):  # It is being imported, or no event loop is running.
        return None
    return task


def lead() -> bool:
    """The caller leads, and so does the work that made it. Returns whether a change of theirs has
    been refused since the last call."""
    if (task := current_task()) is not None:
        # Tasks that these make from now on will show their makers.
        for context in map(_context_of, sys.modules["asyncio"].all_tasks(task.get_loop())):
            if not (inherited := context.get(_work)) or not inherited.is_old():
                _own_work(context)
    work, was_refused = current_work(), False
    while work is not None:
        was_refused |= work.was_refused
        maker = None if work.maker is None else work.maker()
        work.leads, work.was_refused, work.maker = True, False, None
        work = maker
    return was_refused


def note_new_attempt() -> None:
    """The caller's work is not an aborted attempt's, nor is what it gives to `to_thread`."""
    _aborts_seen.set(_aborts)


@contextlib.contextmanager
def in_body() -> Iterator[Work]:
    """Yields what the body's tasks and callbacks inherit."""
    note_new_attempt()
    before = _work.set(body := Work(contextvars.Context()))
    try:
        yield body
    finally:
        _work.reset(before)


def mark_pending_work(body: Optional[Work]) -> None:
    """At an abort, in the caller's event loop and in all idle ones. A phase blocks the caller's
    loop, so there only what its `body` has made is old."""
    global _aborts
    _aborts += 1
    _old_threads.update(threading.enumerate())
    loops, handles, futures = _instances_in_asyncio("AbstractEventLoop", "Handle", "Future")
    library = sys.modules.get("asyncio") if loops else None
    # A Runner uses the context of a task that has ended for later ones, so that must stay clean.
    of_tasks = {id(_context_of(each)) for each in futures
                if library and isinstance(each, library.Task)}
    running = None if (caller := current_task()) is None else caller.get_loop()
    for loop in loops:
        if library is None or loop.is_closed() or (loop.is_running() and loop is not running):
            continue
        pending = [(_context_of(task), loop is running and _is_main_task(task))
                   for task in library.all_tasks(loop)]
        pending += [(context, False) for context in _contexts_of_callbacks(loop, handles, futures)
                    if id(context) not in of_tasks]
        for context, leads in pending:
            if body is None or loop is not running or context.get(_work) is body:
                _mark(context, leads)
        for guest in list(_guests):
            if guest.loop is loop and (body is None or loop is not running):
                guest.work.was_pending = True
        _doubt_calls_of_old_threads(loop)
        _admit_new_tasks_to_old_contexts(loop)


def _mark(context: contextvars.Context, leads: bool) -> None:
    work = _own_work(context)
    work.was_pending = True
    work.leads |= leads
    _set_in(context, _aborts_seen, _aborts)


def _own_work(context: contextvars.Context) -> Work:
    """In place of the one that the context has inherited."""
    work = context.get(_work)
    if work is None or work.context() is not context:
        _set_in(context, _work, work := Work(context))
    return work


def _set_in(context: contextvars.Context, variable: "contextvars.ContextVar[Any]",
            value: object) -> None:
    if (task := current_task()) is not None and _context_of(task) is context:
        variable.set(value)
        return
    with contextlib.suppress(RuntimeError):  # It is entered already, so the caller runs within it.
        context.run(variable.set, value)


def _doubt_calls_of_old_threads(loop: Any) -> None:
    call_soon = type(loop).call_soon_threadsafe

    def call_marked(callback: Any, *args: Any, context: Any = None) -> Any:
        if (context is None and _aborts_seen.get() != _aborts
                and threading.current_thread() in _old_threads):
            context = contextvars.copy_context()
            _own_work(context).is_doubtful = True
        return call_soon(loop, callback, *args, context=context)
    with contextlib.suppress(AttributeError):
        loop.call_soon_threadsafe = call_marked


class _Guest(Coroutine[Any, Any, Any]):
    """A task's coroutine, whose steps are work of its own in a context that old tasks use too."""

    def __init__(self, coroutine: Any, loop: Any, context: contextvars.Context) -> None:
        self._coroutine, self.loop = coroutine, loop
        self.work = Work(contextvars.copy_context())
        self.work.context, self.work.hides_mark = weakref.ref(context), True
        _guests.add(self)

    def _step(self, step: Any, *args: Any) -> Any:
        before = _work.set(self.work)
        try:
            return step(*args)
        finally:
            _work.reset(before)

    def send(self, value: Any) -> Any:
        return self._step(self._coroutine.send, value)

    def throw(self, *args: Any) -> Any:
        return self._step(self._coroutine.throw, *args)

    def close(self) -> None:
        self._coroutine.close()

    def __await__(self) -> Any:
        return self._coroutine.__await__()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._coroutine, name)


def _admit_new_tasks_to_old_contexts(loop: Any) -> None:
    """A task that is given a `context` belongs to its maker's attempt all the same."""
    create_task = type(loop).create_task

    def create_guest(coro: Any, **options: Any) -> Any:
        context, maker = options.get("context"), current_work()
        mark = None if context is None else context.get(_work)
        if (mark and (mark.is_old() or mark.hides_mark) and not (maker and maker.is_old())
                and isinstance(coro, Coroutine)):
            coro = _Guest(coro, loop, options["context"])
        return create_task(loop, coro, **options)
    with contextlib.suppress(AttributeError):
        loop.create_task = create_guest


def futures() -> list[Any]:
    """All of asyncio's, with its tasks."""
    return _instances_in_asyncio("Future")[0]


def _instances_in_asyncio(*classes: str) -> list[list[Any]]:
    kinds = tuple(getattr(sys.modules.get("asyncio"), name, ()) for name in classes)
    found = [each for each in gc.get_objects() if issubclass(type(each), kinds)] if kinds[0] else []
    return [[each for each in found if isinstance(each, kind)] for kind in kinds]


def _context_of(task: Any) -> contextvars.Context:
    """Before Python 3.12, only the garbage collector shows that of a task that is written in C."""
    candidates = ([task.get_context()] if hasattr(task, "get_context")
                  else [getattr(task, "_context", None), *gc.get_referents(task)])
    return next((each for each in candidates if isinstance(each, contextvars.Context)),
                contextvars.Context())


def _contexts_of_callbacks(loop: "asyncio.AbstractEventLoop", handles: Iterable[Any],
                           futures: Iterable[Any]) -> list[contextvars.Context]:
    """Of those that the loop or its futures are still to call."""
    contexts = [each._context for each in handles
                if getattr(each, "_loop", None) is loop and getattr(each, "_callback", None)]
    return contexts + [context for each in futures if getattr(each, "_loop", None) is loop
                       for _, context in each._callbacks or ()]


def _is_main_task(task: "asyncio.Task[Any]") -> bool:
    """Whether `asyncio.run` or `run_until_complete` is waiting for it. Only its callback tells."""
    return any(getattr(callback, "__name__", "") == "_run_until_complete_cb"
               for callback, _ in getattr(task, "_callbacks", None) or ())
