"""The exceptions of errors.hpp."""
import contextlib
import sys
import traceback
from typing import Optional


class Error(Exception):
    """Its message names what failed and why."""


class Overlap(Error):
    """Another worker claimed some of these rows in this epoch. The epoch goes on."""


class EpochAborted(Error):
    """This attempt will never commit. A phase catches it, and tries again."""


class Fenced(Error):
    """This worker lost touch and does not know the outcome. A phase catches it, and rejoins."""


class CacheExhausted(Error):
    """This worker holds more open views than fit in its cache. The epoch goes on."""


class OutOfDisk(Error):
    """Some worker's quota or disk is full. The last commit stands."""


class DataUnavailable(Error):
    """Every copy of some rows is out of reach or corrupt."""


class UsageError(Error):
    """The program, its settings or its files are wrong."""


class JobFailed(Error):
    """Another worker's program raised, or the job is over."""


class Overtaken(BaseException):
    """Not an error. `Job.loop` uses it to unwind a step that the other workers have finished."""


# In the order of ErrorKind, which starts at 1.
_KINDS = (Overlap, EpochAborted, Fenced, CacheExhausted, OutOfDisk, DataUnavailable, UsageError,
          JobFailed)


def _describe(error: BaseException) -> str:
    """One line for the other workers and the launcher, which don't see the traceback."""
    text = type(error).__name__ + (f": {error}" if str(error) else "")
    own = [frame for frame in traceback.extract_tb(error.__traceback__)
           if not frame.filename.startswith(__file__.rpartition("/")[0])]
    text += f" ({own[-1].filename}, line {own[-1].lineno})" if own else ""
    return text.encode(errors="replace").decode()


def _report_child_exit(error: Optional[BaseException]) -> int:
    """For a child that was forked in a phase: prints why it ends, and returns its exit code."""
    error = error or UsageError("a process that was forked in a phase can't return from its body")
    code = error.code if isinstance(error, SystemExit) else 1
    with contextlib.suppress(Exception):
        if not isinstance(error, SystemExit):
            traceback.print_exception(type(error), error, error.__traceback__)
        elif not isinstance(code, (int, type(None))):
            print(code, file=sys.stderr)
        sys.stderr.flush()
        sys.stdout.flush()
    return 0 if code is None else code % 256 if isinstance(code, int) else 1


def _cause_of(error: BaseException) -> tuple[int, str]:
    """The ErrorKind and the message that the library is given for what a phase raised."""
    for kind, known in enumerate(_KINDS, 1):
        if isinstance(error, known):
            return kind, str(error)
    return _KINDS.index(JobFailed) + 1, _describe(error)
