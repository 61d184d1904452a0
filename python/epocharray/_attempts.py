"""Keeps the work that an aborted attempt has left on the body's thread out of the retry.

That is asyncio's work, which _tasks.py marks, and generators. Those have no context, so an
abort lists them.
"""
import gc
import inspect
import sys
import threading
import types
import weakref
from typing import Any, Optional

from . import _native, _tasks
from .errors import UsageError

_NEEDS_HANDLE = ("a change was made by {}, and may be an aborted attempt's work. Give it a handle, "
                 "from `on` or `reductions`")
_OLD_GENERATOR = _NEEDS_HANDLE.format("a generator that is older than an abort")
# The generators that were unfinished at an abort, by the ids of their frames. Until the commit.
_old_generators: "weakref.WeakValueDictionary[int, Any]" = weakref.WeakValueDictionary()
# The doubtful work that has changed something in the running attempt.
_doubtful: set[_tasks.Work] = set()
# Those of them that have changed something outside phases. One that syncs drives the program.
_doubtful_frames: set[types.FrameType] = set()
_aborted_job: Optional[_native.Job] = None  # The job of the latest abort.


def _refuse(job: _native.Job) -> None:
    if job.is_open():
        job.refuse_old_work(
            "this work was begun by an attempt that was aborted, so it can change nothing. "
            "A task that serves later attempts needs their handles, from `on` and `reductions`")


def _note_abort(job: _native.Job, body: Optional[_tasks.Work]) -> None:
    global _aborted_job
    _aborted_job = job
    _doubtful.clear()
    _doubtful_frames.clear()
    _tasks.mark_pending_work(body)
    for each in gc.get_objects():  # Those that are running drive the program.
        if ((type(each) is types.GeneratorType and not each.gi_running)
                or (type(each) is types.AsyncGeneratorType and not each.ag_running)):
            if frame := _frame_of(each):
                _old_generators[id(frame)] = each


def _frame_of(generator: object) -> Optional[types.FrameType]:
    return getattr(generator, "gi_frame", None) or getattr(generator, "ag_frame", None)


def note_commit() -> None:
    """An attempt leaves nothing but arrays and reductions to later ones, so no generator."""
    _old_generators.clear()
    _doubtful_frames.clear()


def note_doubtful_changes(job: _native.Job) -> None:
    """Call it at an attempt's end. Work that has led by then was no aborted attempt's."""
    if not all(work.leads for work in _doubtful):
        job.note_half_done(_NEEDS_HANDLE.format("what a thread handed to asyncio"))
    _doubtful.clear()


class Attempt:
    """What a handle names."""

    def __init__(self, job: _native.Job) -> None:
        self._job, self._is_aborted = job, False
        self.body: Optional[_tasks.Work] = None

    def check(self) -> None:
        if self._is_aborted:
            _refuse(self._job)

    def abort(self) -> None:
        if self._is_aborted:
            return
        self._is_aborted = True
        _note_abort(self._job, self.body)


class OwnLoop:
    """The attempts of a program that calls `sync` and `recover` itself."""

    def __init__(self, job: _native.Job) -> None:
        self._job, self._generation = job, job.generation()

    def before_sync(self) -> None:
        if _tasks.lead():  # The epoch lacks a change of its driver's.
            _refuse(self._job)
        note_doubtful_changes(self._job)
        if _doubtful_frames.difference(_running_old_generators()[0]):
            self._job.note_half_done(_OLD_GENERATOR)

    def after_sync(self) -> None:
        note_commit()
        self._generation = self._job.generation()

    def after_recover(self) -> None:
        _tasks.lead()
        if self._job.generation() != self._generation:  # Else another task has seen to the abort.
            self._generation = self._job.generation()
            _note_abort(self._job, None)
        _doubtful_frames.clear()
        _tasks.note_new_attempt()


def _running_old_generators() -> tuple[list[types.FrameType], bool]:
    """And whether a body is running. Only those within it: one may also run phases of its own."""
    frame: Optional[types.FrameType] = sys._getframe()
    found = []
    while frame is not None:
        if frame.f_code.co_flags & (inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR):
            if _frame_of(_old_generators.get(id(frame))) is frame:
                found.append(frame)
        elif (frame.f_code.co_name in ("run_body", "run_item")
              and frame.f_globals.get("__package__") == __package__):
            return found, True
        frame = frame.f_back
    return found, False


def caller() -> object:
    """The running task, or else the thread."""
    return _tasks.current_task() or threading.current_thread()


def check(named: Optional[Attempt]) -> None:
    """Call it before a change, with the attempt that its handle names. Raises EpochAborted."""
    if named is not None:
        return named.check()
    if _aborted_job is None or not _aborted_job.is_open():
        return None
    if _old_generators:
        frames, is_in_body = _running_old_generators()
        if frames and is_in_body:
            _aborted_job.note_half_done(_OLD_GENERATOR)
            raise UsageError(_OLD_GENERATOR)
        _doubtful_frames.update(frames[-1:])
    work = _tasks.current_work()
    if work is not None and work.is_old():
        work.was_refused = True
        _refuse(_aborted_job)
    if work is not None and work.is_doubtful:
        _doubtful.add(work)
    return None
