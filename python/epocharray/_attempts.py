"""Keeps the work that an aborted attempt has left on the body's thread out of the retry.

The library takes all that runs on that thread for work of the running attempt. But a generator, a
coroutine or an event loop's callback may be left from an earlier one. So those change the store
only through a handle, whether or not there has been an abort. See journal/attempts.md.
"""
import inspect
import sys
import threading
from types import FrameType
from typing import Callable, Optional, TypeVar

from . import _native
from .errors import UsageError

Value = TypeVar("Value")

_SUSPENDS = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR
_NEEDS_HANDLE = (
    "a generator, a coroutine or an event loop's callback made a change without naming its "
    "attempt, so after a failure that could count twice. Let it write through `phase.on(array)`, "
    "and contribute through `phase`. A program that calls sync itself gives it `job.on(array)` and "
    "`job.reductions()`, which code outside all of these takes anew after each sync and recover")


class _Body(threading.local):
    """What this thread is running: a phase's body, an item of `for_each` or a recipe."""

    is_running = False
    event_loop: object = None  # The loop that has called it, and is blocked meanwhile.


_body = _Body()
_job: _native.Job
_first_generation_at_prompt: Optional[int] = None


def watch(job: _native.Job, is_at_prompt: bool) -> None:
    """Call it with each job that the process joins."""
    global _job, _first_generation_at_prompt
    _job, _first_generation_at_prompt = job, job.generation() if is_at_prompt else None


def running_event_loop() -> object:
    """This thread's, or None. A program without one need not wait for the import of asyncio."""
    ask = getattr(sys.modules.get("asyncio"), "_get_running_loop", None)
    return ask and ask()


def run_body(body: Callable[[Value], object], argument: Value) -> object:
    """Calls a function that works for the running attempt, whatever its callers are."""
    before = _body.is_running, _body.event_loop
    _body.is_running, _body.event_loop = True, running_event_loop()
    try:
        return body(argument)
    finally:
        _body.is_running, _body.event_loop = before


def _can_be_suspended() -> bool:
    """Whether the caller is such work, or was called by some, within the running body if any."""
    frame: Optional[FrameType] = sys._getframe()
    while frame is not None and frame.f_code is not run_body.__code__:
        if frame.f_code.co_flags & _SUSPENDS or frame.f_globals.get("__name__") == "asyncio.events":
            return True
        frame = frame.f_back
    # A greenlet has a stack of its own, and an event loop that is written in C has no frame.
    return (frame is None and _body.is_running) or running_event_loop() is not _body.event_loop


def _is_excused() -> bool:
    """A notebook's cells are tasks. Its phases are held to the rule once one has been aborted."""
    first = _first_generation_at_prompt
    return first is not None and (not _body.is_running or _job.generation() == first)


def check_unnamed_change(edits_catalogue: bool = False) -> None:
    """Call it before a change without a handle. If it raises, the attempt can't commit."""
    if _can_be_suspended() and _job.joins_attempt(edits_catalogue) and not _is_excused():
        _job.note_half_done(_NEEDS_HANDLE)
        raise UsageError(_NEEDS_HANDLE)
