"""Whether `sys.exit` has ended the main thread. Python tells no hook, so `sys.exit` is wrapped."""
import atexit
import dis
import functools
import sys
import threading
import traceback
from types import FrameType
from typing import Any, NoReturn, Optional

# Of the main thread's latest call: the code, and the program's outermost frame. The exception is not
# kept, since its frames may hold views.
_latest: Optional[tuple[Any, FrameType]] = None


@functools.cache
def watch() -> None:
    plain_exit = sys.exit

    @functools.wraps(plain_exit)
    def note_and_exit(code: Any = None, /) -> NoReturn:
        global _latest
        if threading.current_thread() is threading.main_thread():
            *_, (outermost, _) = traceback.walk_stack(sys._getframe())
            _latest = code, outermost
        plain_exit(code)

    setattr(sys, "exit", note_and_exit)
    atexit.register(_forget)


def _forget() -> None:
    """The frame would keep the program's globals, such as a file that is still to be flushed."""
    global _latest
    _latest = None


def failure() -> Optional[SystemExit]:
    """Call it once the main thread has ended. None if the code was 0, or the program has caught the
    exception and come to its end."""
    if _latest is None:
        return None
    code, outermost = _latest
    has_returned = dis.opname[outermost.f_code.co_code[outermost.f_lasti]].startswith("RETURN_")
    return None if has_returned or code in (None, 0) else SystemExit(code)
