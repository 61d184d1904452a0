"""Joining a job, its arrays and phases, and how it ends with the interpreter."""
import _thread
import atexit
import contextlib
import gc
import io
import json
import operator
import os
import pickle
import sys
import threading
import time
from typing import (Any, Callable, ContextManager, Iterator, Literal, Optional, Sequence, TypeVar,
                    Union)

import numpy as np
from numpy.typing import DTypeLike

from . import _attempts, _code, _deadlock, _native, _units
from ._described import stored_meta
from ._records import Chunks, Row, row_of
from .array import Array
from .attributes import SavedAttributes
from .errors import Error, UsageError, _describe
from .phase import Phase, Reductions, Results, check_has_run

State = TypeVar("State")
Value = TypeVar("Value")

_joined: Optional["Job"] = None


def join() -> "Job":
    """Joins the job that `epocharray run` started, or else is a job of one worker.

    The job is left when the interpreter exits. An uncaught exception fails it instead, on every
    worker. Until then, further calls return the same Job.
    """
    global _joined
    if _joined is None or not _joined._job.is_open():
        if _has_launcher() and isinstance(sys.stdout, io.TextIOWrapper):
            sys.stdout.reconfigure(line_buffering=True)  # The launcher's pipe is no terminal.
        if _has_launcher():
            _code.report_modules()
        _joined = Job(_native.Job.join())
        if _has_launcher():
            _fail_at_uncaught_errors(_joined)
            _fail_at_deadlock_at_exit(_joined)
        if _is_at_prompt():
            _joined._job.make_interactive()
        else:
            _fail_at_errors_of_leading_threads(_joined)
        atexit.register(_wait_for_calls, _joined)  # The last to be registered runs first.
        atexit.register(_end_at_exit, _joined, _uncaught_error())
    return _joined


def leading_joined() -> ContextManager[None]:
    """As `Job._leading`, for a call that is given only an array."""
    return _joined._leading("call") if _joined else contextlib.nullcontext()


def _has_launcher() -> bool:
    return "EPOCHARRAY_WORKER" in os.environ


def _is_at_prompt() -> bool:
    """IPython and Jupyter set ps1 too."""
    return (hasattr(sys, "ps1") or bool(sys.flags.interactive)) and not _has_launcher()


def _is_in_task_or_thread() -> bool:
    return (threading.current_thread() is not threading.main_thread()
            or _attempts.running_event_loop() is not None)


def _uncaught_error() -> Optional[BaseException]:
    """The exception that has ended the main module, if any. A library that prints one and goes on
    sets `sys.last_value` too, but that traceback does not reach the outermost frame."""
    trace = getattr(sys, "last_traceback", None)
    is_outermost = (trace is not None and trace.tb_frame.f_back is None
                    and trace.tb_frame.f_code.co_name in ("<module>", "_run_module_as_main"))
    return getattr(sys, "last_value", None) if is_outermost else None


def _end_at_exit(job: "Job", earlier_error: Optional[BaseException]) -> None:
    _let_daemons_end_quietly()
    error = _uncaught_error()
    if error is not None and error is not earlier_error and not _is_at_prompt():
        return job._fail_for(error)
    try:
        job._leave_unless_task_failed()
    except BaseException as failure:  # Raising would leave the exit code at 0.
        if isinstance(failure, UsageError) and not _has_launcher():
            return job._job.fail(_describe(failure), True)  # It keeps a code other than 0.
        job._fail_for(failure)
        with contextlib.suppress(Exception):
            sys.stdout.flush()
        os._exit(1)


def _awaited_threads() -> str:
    return ", ".join(thread.name for thread in threading.enumerate()
                     if not thread.daemon and thread is not threading.main_thread())


def _fail_at_uncaught_errors(job: "Job") -> None:
    """Python waits for all threads that are no daemons before it runs `atexit`, perhaps for ever.
    Once the launcher has heard of the failure, it ends a worker that stays."""
    report = sys.excepthook

    def report_and_fail(kind: type[BaseException], error: BaseException, trace: Any) -> None:
        report(kind, error, trace)
        if error is _uncaught_error() and _awaited_threads():  # A program may call the hook too.
            job._fail_for(error)
    sys.excepthook = report_and_fail


def _fail_at_errors_of_leading_threads(job: "Job") -> None:
    """A thread's exception leaves the exit code at 0. But if that thread has run the latest phase
    or sync, the rest of the program has ended with it."""
    report = threading.excepthook

    def report_and_fail(failure: "threading.ExceptHookArgs") -> None:
        report(failure)
        error = failure.exc_value
        is_success = isinstance(error, SystemExit) and not error.code
        if error is not None and not is_success and job._job.is_led_by_this_thread():
            job.fail(_describe(error))
    threading.excepthook = report_and_fail


def _fail_at_deadlock_at_exit(job: "Job") -> None:
    """After any other end of the main thread, the rest may work for as long as they like. They are
    given up only when none of them can ever run again."""
    process = os.getpid()

    def watch() -> None:
        _deadlock.await_deadlock(lambda: job._job.calls() > 0)
        if names := _awaited_threads():
            job._fail_for(UsageError(
                f"the main thread has ended, and the threads {names} wait for ever. End them in a "
                "`finally`, or make them daemons"))

    def start_watching() -> None:
        if os.getpid() == process and _awaited_threads():
            with contextlib.suppress(RuntimeError):
                _thread.start_new_thread(watch, ())  # The program must not count it as its own.

    # No public hook runs before Python waits for the threads.
    with contextlib.suppress(AttributeError, RuntimeError):
        threading._register_atexit(start_watching)  # type: ignore


def _let_daemons_end_quietly() -> None:
    """Their calls raise once the job is left. One that held the lock of sys.stderr for a traceback
    while the interpreter ends would abort the process. So each says one line, which takes no lock."""
    report = threading.excepthook

    def report_briefly(failure: "threading.ExceptHookArgs") -> None:
        thread = threading.current_thread()
        if not (thread.daemon and isinstance(failure.exc_value, Error)):
            report(failure)
            return
        line = f"the daemon thread {thread.name} ended at the exit: {failure.exc_value}\n"
        with contextlib.suppress(OSError):
            os.write(2, line.encode(errors="replace"))
    threading.excepthook = report_briefly


def _wait_for_calls(job: "Job") -> None:
    """A daemon thread that returned from the library to an interpreter that has ended would abort
    the process. The job is over, so its calls end soon, unless they have called back into Python."""
    deadline = time.monotonic() + 10
    while job._job.calls() > 0 and time.monotonic() < deadline:
        time.sleep(0.001)


def _call_in_phase(name: str, function: Callable[[Value], object], argument: Value) -> object:
    """An exit rolls the phase back, so the process must not claim success. A forked child may."""
    process = os.getpid()
    try:
        return _attempts.run_body(function, argument)
    except SystemExit as end:
        is_success = end.code is None or (isinstance(end.code, int) and end.code % 256 == 0)
        if not is_success or os.getpid() != process:
            raise
        raise UsageError(f"{_describe(end)} ended phase '{name}' before it was saved. Call "
                         "sys.exit after the phase, or catch SystemExit in its body") from end


def _as_json(value: object) -> object:
    _units.check_is_plain(value, "a parameter")
    if isinstance(value, (np.ndarray, np.generic)) and not isinstance(value, np.longdouble):
        return value.tolist()
    if isinstance(value, os.PathLike):
        return os.fsdecode(value)
    raise TypeError(f"a parameter can't hold a {type(value).__name__}: give text, numbers, paths, "
                    "or lists, dicts or arrays of them")


class Job(Reductions):
    """One worker's membership of a job.

    A program either uses `phase`, which deals with failures, or keeps its own loop around `sync`
    and `recover`. A replacement worker runs the program from its first line and skips the phases
    that were saved. So between phases a program's decisions may depend on Results, attrs and the
    list of arrays, but not on rank or size, and it can't use an array's contents there.

    Every worker makes the calls marked collective in the same order, from one thread.
    """

    def __init__(self, native: _native.Job) -> None:
        super().__init__(native)
        self._collected_generation = self.generation
        self._errors_of_tasks: dict[str, Optional[str]] = {}
        _attempts.watch(native, _is_at_prompt())

    @contextlib.contextmanager
    def _leading(self, kind: Literal["phase", "call"] = "phase") -> Iterator[None]:
        """Around a phase or sync, or a science call. Keeps the error of the latest, if a thread or
        task has got it: nobody may ever ask those. A science call does not make up for a phase."""
        cause = None
        try:
            yield
        except BaseException as error:
            cause = _describe(error) if _is_in_task_or_thread() and not _is_at_prompt() else None
            raise
        finally:
            self._errors_of_tasks.update({"call": None, kind: cause})

    def _leave_unless_task_failed(self) -> None:
        cause = self._errors_of_tasks.get("phase") or self._errors_of_tasks.get("call")
        if cause and self._job.is_open():
            return self.fail(f"{cause}, in a task or thread whose result perhaps nobody has taken. "
                             "A program that has dealt with that error must end with `job.leave()`")
        return self.leave()

    def _collect_after_abort(self) -> None:
        """An abort's traceback may keep a generator, with its open views, in a cycle."""
        if self._collected_generation != self.generation:
            self._collected_generation = self.generation
            gc.collect()

    def parameter(self, name: str, value: Value) -> Value:
        """Declares an outside input that must be the same for the whole run, and returns it.

        Call it outside phases, before the value is used. If another worker, or the run that this
        one resumes, has another value, the error names both, and nothing is committed.

            files = job.parameter("files", sorted(glob.glob("parts/*")))
        """
        self._job.parameter(name, json.dumps(value, sort_keys=True, default=_as_json))
        return value

    def array(self, name: str, shape: Union[int, Sequence[int]], dtype: DTypeLike = "f8",
              chunks: Chunks = None) -> Array:
        """Collective. Opens the array, which must match, or creates it full of zeros.

        With `chunks` it is stored in tiles of that shape, as in Zarr. Columns and tiles are then as
        quick as rows, and workers may write any different elements. None or -1 is a whole axis, one
        number is for all axes, and True chooses tiles of up to 2 MiB.
        """
        rows, *rest = map(operator.index, shape if isinstance(shape, Sequence) else [shape])
        if rows < 0:
            raise ValueError(f"an array can't have {rows} rows")
        row = Row.of(np.dtype(dtype), tuple(rest)).in_chunks(chunks, rows)
        record_bytes = row.record_bytes(self.block_bytes)
        native = self._job.array(name, rows * row.nbytes // record_bytes, record_bytes, row.text())
        return self._with_header(Array(native, row))

    def open(self, name: str, dtype: DTypeLike = None) -> Array:
        """An array that exists. With `dtype`, its records are seen as that: for a C++ struct."""
        native = self._job.open(name)
        return self._with_header(Array(native, row_of(native, dtype)))

    def _with_header(self, array: Array) -> Array:
        array._meta = stored_meta(SavedAttributes(self._job), array.name, array.dtype)
        return array

    def __getitem__(self, name: str) -> Array:
        try:
            return self.open(name)
        except (UsageError, TypeError):
            if name in self:
                raise
        raise KeyError(name)

    def __contains__(self, name: object) -> bool:
        return isinstance(name, str) and self._job.exists(name)

    def __iter__(self) -> Iterator[str]:
        """The names of the store's arrays."""
        return iter(self._job.array_names())

    def derive(self, array: Array, sources: Sequence[Array], make: Callable[[slice], object],
               rows: Optional[int] = None) -> None:
        """Collective, between phases. Fills `array` by calling `make` with slices of `rows`, and
        keeps one copy of it. What a lost machine had is made again before the next phase.

        `make` must overwrite its slice, and read only `sources`. Those can't change until the array
        is dropped, which the program's end does at the latest. A step of a `loop` must repeat the
        call for an array that an earlier step has derived. That only gives the recipe again.
        """
        if isinstance(sources, Array) or not all(isinstance(x, Array) for x in (array, *sources)):
            raise TypeError("derive takes an array of the store, and a list of such arrays")
        step, length = operator.index(array.chunks[0] if rows is None else rows), len(array)
        if step < 1:
            raise ValueError("a slice must have at least one row")
        if step < length:
            array._check_is_whole_chunks(step, "the rows of a slice")

        def make_slice(index: int) -> None:
            part = slice(index * step, min((index + 1) * step, length))
            if _call_in_phase(f"make {array.name}", make, part) is not None:
                raise UsageError("a recipe must write its slice of the array, and return nothing")

        with self._leading():
            self._job.derive(array._native, [source._native for source in sources],
                             step * array._records_per_row, make_slice)

    def phase(self, name: str, body: Callable[[Phase], object]) -> Results:
        """Collective. Runs `body` and syncs; after a failure, recovers and runs it again.

        So `body` must pass its findings on only through arrays and reductions. If it raises on one
        worker, the epoch is rolled back, and the others get JobFailed with its message.
        """
        def run_body(native: _native.Phase) -> None:
            phase = Phase(self._job, native)
            try:
                check_has_run(_call_in_phase(name, body, phase))
            finally:
                phase._forget_loop()
            self._collect_after_abort()

        with self._leading():
            return Results(self._job.phase(name, run_body))

    def loop(self, name: str, state: State, goes_on: Callable[[State], object],
             step: Callable[[State], State]) -> State:
        """Collective. `while goes_on(state): state = step(state)` for a long run of phases.

        After each step the state is pickled and saved, and the results of the loop's earlier phases
        are forgotten. A replacement worker starts at the last saved state. So a step passes things
        on only through the state, arrays and attrs. Returns the last state.
        """
        def restore(saved: bytes) -> None:
            nonlocal state
            state = pickle.loads(saved)

        def advance() -> None:
            nonlocal state
            state = step(state)

        with self._leading():
            self._job.loop(name, lambda: pickle.dumps(state), restore, lambda: bool(goes_on(state)),
                           advance)
        return state

    def set_progress(self, words: str, done: float, total: float) -> None:
        """Sets what the progress bar and `status` show of the whole run. Any unit of work will do."""
        self._job.set_progress(words, done, total)

    def sync(self) -> Results:
        """Collective. Ends the epoch. On return its writes are on the disks of two machines."""
        with self._leading():
            self._collect_after_abort()
            return Results(self._job.sync())

    def recover(self) -> None:
        """After EpochAborted, Fenced or a sync that was refused: waits until the job runs again,
        at its last commit. The reductions given since then are forgotten."""
        with self._leading():
            self._job.recover()

    def leave(self) -> None:
        """Collective. Serves the others until all have left. Raises UsageError instead if this
        worker has written, or set an attribute, since the last sync."""
        self._job.leave()

    def leave_without_saving(self) -> None:
        """As `leave`, but it drops what was written since the last sync."""
        self._job.leave_without_saving()

    def fail(self, cause: str) -> None:
        """Ends the job as failed: the others get JobFailed, and the launcher names `cause`."""
        self._job.fail(cause, not _is_at_prompt())

    def _fail_for(self, error: BaseException) -> None:
        """A program that catches the exception may still end with 0, if it has no launcher."""
        self._job.fail(_describe(error), False)

    def __enter__(self) -> "Job":
        return self

    def __exit__(self, _type: object, error: Optional[BaseException], _traceback: object) -> None:
        if error is None or (isinstance(error, SystemExit) and not error.code):
            self._leave_unless_task_failed()
        else:
            self._fail_for(error)

    def counters(self) -> dict[str, int]:
        """What this worker has done since it started."""
        return self._job.counters()

    @property
    def rank(self) -> int:
        """Ranks are dense. They and the size change only in a recovery."""
        return self._job.rank()

    @property
    def size(self) -> int:
        return self._job.size()

    @property
    def machines(self) -> int:
        return self._job.machines()

    @property
    def epoch(self) -> int:
        return self._job.epoch()

    @property
    def generation(self) -> int:
        return self._job.generation()

    @property
    def threads(self) -> int:
        return self._job.threads()

    @property
    def block_bytes(self) -> int:
        return self._job.block_bytes()

    @property
    def cache_bytes(self) -> int:
        return self._job.cache_bytes()
