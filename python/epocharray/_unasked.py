"""Whether an exception has ended a task, of a pool or of asyncio, whose result nobody has taken."""
import dis
import inspect
import sys
import traceback
import types

# The modules that catch a task's exception, and keep it until somebody asks.
_KEEPERS = ("concurrent.futures.thread", "multiprocessing.pool", "asyncio.tasks")


def is_kept_by_task(error: BaseException) -> bool:
    """A traceback begins where its exception was last caught. asyncio catches it in C, so there it
    begins in the task's coroutine."""
    trace = error.__traceback__
    return trace is not None and (trace.tb_frame.f_globals.get("__name__") in _KEEPERS
                                  or _has_ended_coroutine(trace))


def has_raised(frame: types.FrameType) -> bool:
    """Whether an exception has ended that call, of the calling thread or task."""
    is_running = any(each is frame for each, _ in traceback.walk_stack(sys._getframe()))
    if is_running or frame.f_code.co_flags & (inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR):
        return False
    return "RETURN" not in dis.opname[frame.f_code.co_code[frame.f_lasti]]


def _has_ended_coroutine(trace: types.TracebackType) -> bool:
    """One that has caught the exception has stopped elsewhere, and not by raising it again."""
    frame = trace.tb_frame
    if not frame.f_code.co_flags & inspect.CO_COROUTINE:
        return False
    number, argument = frame.f_code.co_code[frame.f_lasti:frame.f_lasti + 2]
    operation = dis.opname[number]
    if operation == "CLEANUP_THROW":  # Since Python 3.12, an `await` may raise from there.
        return frame.f_lineno == trace.tb_lineno
    return (frame.f_lasti == trace.tb_lasti or operation == "RERAISE"
            or (operation, argument) == ("RAISE_VARARGS", 0))
