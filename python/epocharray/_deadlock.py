"""Whether the program's threads wait for each other, so that none can ever run again.

Python can't tell, since a thread of some C library may yet wake them. So this asks Linux about
every thread of the process. In any doubt, the answer is no.
"""
import os
import pathlib
import signal
import threading
import time
from typing import Callable, Optional

_FUTEX = {"x86_64": "202", "aarch64": "98"}.get(os.uname().machine)  # The system call's number.
# FUTEX_WAIT_BITSET_PRIVATE, by either clock: a semaphore or condition that no other process shares.
# Python's locks are those. A mutex is not, which one of the library's threads may be holding.
_WAITS = ("0x89", "0x189")
# The names of the library's threads, and of the kernel's for io_uring. They run no program's code.
_OWN_THREADS = ("ea-", "iou-")


def await_deadlock(is_library_called: Callable[[], bool]) -> None:
    """Returns once only a signal could wake another thread, and the program has no handler."""
    before = None
    while True:
        time.sleep(1)
        now = None if is_library_called() else _endless_waits()
        if now is not None and now == before and not _handles_signals():
            return
        before = now


def _endless_waits() -> Optional[dict[str, list[str]]]:
    """How often each thread has run, or None unless all wait without a timeout. If two answers are
    equal, all were waiting at the same moment."""
    switches = {}
    python_threads = {str(each.native_id) for each in threading.enumerate()}
    try:
        for thread in pathlib.Path("/proc/self/task").iterdir():
            is_own = (thread / "comm").read_text().startswith(_OWN_THREADS)
            if is_own and thread.name in python_threads:
                return None  # The program has such a name itself, which its threads inherit.
            if is_own or thread.name == str(threading.get_native_id()):
                continue
            call, _, operation, _, timeout, *_ = (thread / "syscall").read_text().split()
            if call != _FUTEX or operation not in _WAITS or timeout != "0x0":
                return None
            status = (thread / "status").read_text().splitlines()
            switches[thread.name] = [line for line in status if "ctxt_switches" in line]
    except (OSError, ValueError):  # The thread is running, or has ended.
        return None
    return switches


def _handles_signals() -> bool:
    handlers = map(signal.getsignal, signal.valid_signals())
    return any(callable(each) and each is not signal.default_int_handler for each in handlers)
