"""Zero-copy views, and why they can't dangle.

A write gets memory of its own, which is copied into the cache when its `with` block ends.

The view of a read owns its checkout, and every slice or memoryview of it keeps the view alive. So
the cache's frame stays pinned for exactly as long as any of them exists. Nothing else releases it.

A sync needs all checkouts to be released, but the variable in `with x.read(...) as view:` still
refers to the view after the block. So before a sync, such variables are rebound to copies. If the
view is still alive even then, something else is using it, and the sync is refused.
"""
import gc
import sys
import weakref
from types import FrameType
from typing import Any, Callable, Mapping, Optional

from numpy.typing import NDArray

from . import _native
from .errors import UsageError

# By id: the views whose `with` has ended, and that are still alive.
_left_behind: "weakref.WeakValueDictionary[int, NDArray[Any]]" = weakref.WeakValueDictionary()


class Read:
    """Gives a view of the cache to a `with` statement."""

    def __init__(self, take: Callable[[], NDArray[Any]]) -> None:
        self._take = take
        self._views: list[NDArray[Any]] = []

    def __enter__(self) -> NDArray[Any]:
        self._views.append(self._take())
        return self._views[-1]

    def __exit__(self, *_: object) -> None:
        view = self._views.pop()
        _left_behind[id(view)] = view


class Write:
    """Gives a private array to a `with` statement, and writes it unless the block raises."""

    def __init__(self, take: Callable[[], _native.OpenWrite]) -> None:
        self._take = take
        self._writes: list[_native.OpenWrite] = []

    def __enter__(self) -> NDArray[Any]:
        self._writes.append(self._take())
        return self._writes[-1].view

    def __exit__(self, error_type: Optional[type[BaseException]], *_: object) -> None:
        write = self._writes.pop()
        write.view.setflags(write=False)
        try:
            if error_type is None:
                write.release()
        finally:
            write.cancel()  # It does nothing after a release.


def release_leftovers() -> None:
    """Ends the views that were left behind, if only variables of the callers refer to them."""
    if _left_behind:
        _bind_variables_to_copies(sys._getframe(1))


def release_for_sync() -> None:
    release_leftovers()
    if _left_behind:
        gc.collect()  # The traceback of a handled exception may be all that holds one.
        release_leftovers()
    if _left_behind:
        raise UsageError("a view, or a slice of one, is still in use after its `with` block and "
                         "would outlive the sync; keep a .copy() of it instead")


def _bind_variables_to_copies(frame: Optional[FrameType]) -> None:
    while frame is not None:
        for name, copy in _copies_of_views_in(frame.f_locals):
            _native.set_local(frame, name, copy)
        frame.f_globals.update(_copies_of_views_in(frame.f_globals))
        frame = frame.f_back


def _copies_of_views_in(variables: Mapping[str, Any]) -> list[tuple[str, NDArray[Any]]]:
    copies = [(name, value.copy()) for name, value in list(variables.items())
              if id(value) in _left_behind]
    for _, copy in copies:
        copy.setflags(write=False)
    return copies
