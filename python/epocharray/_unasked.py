"""Whether an exception has ended a task, of a pool or of asyncio, whose result nobody has taken."""
from . import _tasks

# The modules that catch a task's exception, and keep it until somebody asks.
_POOLS = ("concurrent.futures.thread", "multiprocessing.pool")


class Failure:
    def __init__(self, error: BaseException) -> None:
        self.error = error
        # Those that it may reach. They know whether they were asked, so they must stay alive.
        self._futures = [each for each in _tasks.futures() if not each.done()]

    def is_kept_by_task(self) -> bool:
        ended = [each for each in (*self._futures, *_tasks.futures())
                 if self._is_in(getattr(each, "_exception", None))]
        if ended:
            return any(each._log_traceback for each in ended)
        trace = self.error.__traceback__  # It begins where the exception was last caught.
        return trace is not None and trace.tb_frame.f_globals.get("__name__") in _POOLS

    def _is_in(self, error: object) -> bool:
        members = getattr(error, "exceptions", None)  # Of an ExceptionGroup.
        return error is self.error or (type(members) is tuple and any(map(self._is_in, members)))
