"""Zero-copy views, and why they can't dangle.

A write gets memory of its own, which is copied into the cache when its `with` block ends.

The view of a read owns its checkout, and every slice or memoryview of it keeps the view alive. So
the cache's frame stays pinned for exactly as long as any of them exists. Nothing else releases it.

A sync needs all checkouts to be released, but the variable in `with x.read(...) as view:` still
refers to the view after the block. So before a sync, such variables are rebound to copies. If the
view is still alive even then, something else is using it, and the sync is refused. The same happens
before a write of the view's rows, which would change it.
"""
import gc
import sys
import weakref
from types import FrameType
from typing import Any, Callable, Mapping, NamedTuple, Optional

import numpy as np
from numpy.typing import NDArray

from . import _native
from ._selection import Axis
from .errors import UsageError


class Place(NamedTuple):
    """Some rows of the array of that name."""
    array: str
    rows: Axis

    def meets(self, run: "Place") -> bool:
        """`run` has consecutive rows. A slice with a step is taken to cover its gaps."""
        if self.array != run.array or len(self.rows) == 0 or len(run.rows) == 0:
            return False
        first, last = run.rows[0], run.rows[-1]
        if isinstance(self.rows, range):
            lowest, highest = sorted((self.rows[0], self.rows[-1]))
            return bool(lowest <= last and first <= highest)
        return bool(((first <= self.rows) & (self.rows <= last)).any())


# All views that are alive, by their id and place.
_alive: "weakref.WeakValueDictionary[tuple[int, Place], NDArray[Any]]" = weakref.WeakValueDictionary()
# By id: those of them whose `with` has ended.
_left_behind: "weakref.WeakValueDictionary[int, NDArray[Any]]" = weakref.WeakValueDictionary()


class Read:
    """Gives a view of the cache to a `with` statement."""

    def __init__(self, place: Place, take: Callable[[], NDArray[Any]]) -> None:
        self._place, self._take = place, take
        self._views: list[NDArray[Any]] = []

    def __enter__(self) -> NDArray[Any]:
        view = self._take()
        self._views.append(view)
        _alive[id(view), self._place] = view
        return view

    def __exit__(self, *_: object) -> None:
        view = self._views.pop()
        _left_behind[id(view)] = view


class Write:
    """Gives a private array to a `with` statement, and writes it unless the block raises."""

    def __init__(self, place: Place, take: Callable[[], _native.OpenWrite]) -> None:
        self._place, self._take = place, take
        self._writes: list[_native.OpenWrite] = []

    def __enter__(self) -> NDArray[Any]:
        self._writes.append(self._take())
        return self._writes[-1].view

    def __exit__(self, error_type: Optional[type[BaseException]], *_: object) -> None:
        write = self._writes.pop()
        write.view.setflags(write=False)
        try:
            if error_type is None:
                release_for_write(self._place)
                write.release()
        finally:
            write.cancel()  # It does nothing after a release.


def release_leftovers() -> None:
    """Ends the views that were left behind, if only variables of the callers refer to them."""
    if _left_behind:
        _bind_variables_to_copies(sys._getframe(1))


def release_for_sync() -> None:
    _release(lambda: bool(_left_behind), "outlive the sync")


def release_for_write(place: Place, *arguments: Any) -> None:
    """Ends the views that were left behind and show any of these rows. A view that is among the
    write's own `arguments` is held by the caller until the write returns, and so is let pass."""
    def would_change_any(*spared: Any) -> bool:
        return any(number in _left_behind and not _is_among(view(), spared)
                   for number, view in _views_of(place))

    if _left_behind and would_change_any():
        _release(lambda: would_change_any(*arguments), "be changed by this write")


def detached(values: NDArray[Any], place: Place) -> NDArray[Any]:
    """A copy of `values`, if writing `place` could change them."""
    is_endangered = _alive and any(_is_among(view(), (values,)) for _, view in _views_of(place))
    return values.copy() if is_endangered else values


def _views_of(place: Place) -> list[tuple[int, Callable[[], Optional[NDArray[Any]]]]]:
    """The id of each view that shows any of these rows, and a weak reference to it."""
    return [(view.key[0], view) for view in _alive.valuerefs() if place.meets(view.key[1])]


def _is_among(view: Optional[NDArray[Any]], arguments: tuple[Any, ...]) -> bool:
    return view is not None and any(
        isinstance(argument, np.ndarray) and np.may_share_memory(argument, view)
        for argument in arguments)


def _release(remains: Callable[[], bool], fate: str) -> None:
    release_leftovers()
    if remains():
        gc.collect()  # The traceback of a handled exception may be all that holds one.
        release_leftovers()
    if remains():
        raise UsageError("a view, or a slice of one, is still in use after its `with` block and "
                         f"would {fate}; keep a .copy() of it instead")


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
