"""Zero-copy views, and why they can't dangle.

A write gets memory of its own, which is copied into the cache when its `with` block ends.

The checkout of a read belongs to an array that the program never sees, the *root*. NumPy makes that
the base of the view and of every slice of it. So the cache's frame stays pinned for exactly as long
as any of them, or a memoryview of one, exists. Nothing else releases it.

A sync needs all checkouts to be released, but the variable in `with x.read(...) as view:` still
refers to the view after the block. So before a sync, such variables are rebound to copies. If the
view is still alive even then, something else is using it, and the sync is refused. The same happens
before a write of the view's rows, which would change it.
"""
import contextlib
import dis
import gc
import inspect
import sys
import threading
import time
import traceback
import weakref
from types import FrameType
from typing import Any, Callable, Iterable, Mapping, NamedTuple, Optional, cast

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


# All roots that are alive, by their id, their place and the thread that has read them.
_alive: "weakref.WeakValueDictionary[tuple[int, Place, int], NDArray[Any]]" = (
    weakref.WeakValueDictionary())
# By id: the views whose `with` has ended, and their roots.
_left_behind: "weakref.WeakValueDictionary[int, NDArray[Any]]" = weakref.WeakValueDictionary()


class _OldWork:
    """What an abort has left with the program's threads. It ends by itself, and its views too."""

    PATIENCE_S = 120  # As long as a sync waits for its checkouts.

    def __init__(self) -> None:
        self.is_possible = self._has_futures = False

    def note_abort(self) -> None:
        self.is_possible = self._has_futures = True

    def forget_futures(self) -> None:
        """The abort's traceback has them in a cycle. Each would keep the views of its task, once
        that has failed, and no collection runs while a sync waits for them."""
        if self._has_futures:
            self._has_futures = False
            gc.collect()

    def wait_while(self, remains: Callable[[], bool]) -> None:
        deadline = time.monotonic() + self.PATIENCE_S
        while self._may_hold_views() and remains() and time.monotonic() < deadline:
            time.sleep(0.02)
            gc.collect()

    def _may_hold_views(self) -> bool:
        return self.is_possible and any(root.key[2] != threading.get_ident()
                                        for root in _alive.valuerefs())


old_work = _OldWork()


class Read:
    """Gives a view of the cache to a `with` statement."""

    def __init__(self, place: Place, take: Callable[[], NDArray[Any]]) -> None:
        self._place, self._take = place, take
        self._views: list[NDArray[Any]] = []

    def __enter__(self) -> NDArray[Any]:
        root = self._take()
        _alive[id(root), self._place, threading.get_ident()] = root
        self._views.append(root[...])
        return self._views[-1]

    def __exit__(self, *_: object) -> None:
        view = self._views.pop()
        root = cast("NDArray[Any]", view.base)
        _left_behind.update({id(view): view, id(root): root})


class Write:
    """Gives a private array to a `with` statement, and writes it unless the block raises."""

    def __init__(self, place: Place, take: Callable[[], _native.OpenWrite]) -> None:
        self._place, self._take = place, take
        self._writes: list[_native.OpenWrite] = []

    def __enter__(self) -> NDArray[Any]:
        write = self._take()
        self._writes.append(write)
        return write.view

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
    """Ends the views that were left behind, if only variables refer to them: those of the callers,
    or of the functions that an exception has left, while it is handled or a prompt keeps it."""
    if not _left_behind:
        return
    for frame, _ in traceback.walk_stack(sys._getframe(1)):
        _bind_variables_to_copies(frame, lambda value: id(value) in _left_behind)
    if not _left_behind:
        return
    for error in _with_causes(sys.exc_info()[1], getattr(sys, "last_value", None)):
        for frame, _ in traceback.walk_tb(error.__traceback__):
            _bind_variables_to_copies(frame, is_view_or_slice)  # A closure may share them.
            _forget_variables_if_ended(frame)
        if isinstance(error, AttributeError):
            setattr(error, "obj", None)


def _forget_variables_if_ended(frame: FrameType) -> None:
    """They may hold a view in any form: in a tuple of NumPy's arguments, an iterator or a record."""
    may_be_suspended = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR
    if not frame.f_code.co_flags & may_be_suspended:
        with contextlib.suppress(RuntimeError):  # It is still running.
            frame.clear()
            frame.f_locals  # Before Python 3.13 it is a snapshot, which this renews.


def release_for_sync() -> None:
    old_work.forget_futures()
    _release(lambda: bool(_left_behind), "outlive the sync")


def release_for_write(place: Place, arguments: tuple[Any, ...] = ()) -> None:
    """Ends the views that were left behind and show any of these rows. One that is among the write's
    own `arguments` can't end, since the caller holds it, so its memory is replaced by a copy."""
    def endangered() -> set[int]:
        return {number for number, _ in _roots_of(place) if number in _left_behind}

    def endangered_arguments() -> list[int]:
        return [index for index, each in enumerate(arguments)
                if isinstance(each, np.ndarray) and id(each.base) in endangered()]

    def remains() -> bool:
        for index in range(len(arguments)):
            if index in endangered_arguments() and not _may_have_alias(arguments, index, writer):
                _native.move_to_copy(arguments[index])
        return bool(endangered())

    if _left_behind and endangered():
        writer = sys._getframe(2)
        for index in endangered_arguments():
            _left_behind[id(arguments[index])] = arguments[index]
        _release(remains, "be changed by this write")


def _may_have_alias(arguments: tuple[Any, ...], index: int, writer: FrameType) -> bool:
    """Whether more than the assignment and lists refer to that argument. A memoryview or a masked
    array of it does, and would go on showing the cache."""
    view = arguments[index]

    def count_in(values: Iterable[Any]) -> int:
        return sum(each is view for each in values)
    # `view` and the call of getrefcount refer to it. So does `arguments`, and an assignment
    # statement does so as often. A call of __setitem__ may not.
    is_statement = writer.f_code.co_code[writer.f_lasti] == dis.opmap["STORE_SUBSCR"]
    others = sys.getrefcount(view) - 2 - (1 + is_statement) * count_in(arguments)
    return others > 0 and others > sum(count_in(holder) for holder in gc.get_referrers(view)
                                       if type(holder) is list)


def detached(values: NDArray[Any], place: Place) -> NDArray[Any]:
    """A copy of `values`, if writing `place` could change them."""
    roots = (root() for _, root in _roots_of(place)) if _alive else ()
    is_endangered = any(root is not None and np.may_share_memory(values, root) for root in roots)
    return values.copy() if is_endangered else values


def _roots_of(place: Place) -> list[tuple[int, Callable[[], Optional[NDArray[Any]]]]]:
    """The id of each root that shows any of these rows, and a weak reference to it."""
    return [(root.key[0], root) for root in _alive.valuerefs() if place.meets(root.key[1])]


def _release(remains: Callable[[], bool], fate: str) -> None:
    release_leftovers()
    if remains():
        gc.collect()  # The traceback of a handled exception may be all that holds one.
        release_leftovers()
        old_work.wait_while(remains)
    if remains():
        raise UsageError("a view, or a slice of one, is still in use after its `with` block and "
                         f"would {fate}; keep a .copy() of it instead")


def _with_causes(*errors: Optional[BaseException]) -> list[BaseException]:
    found: dict[int, BaseException] = {}
    waiting = list(errors)
    while waiting:
        error = waiting.pop()
        if error is not None and id(error) not in found:
            found[id(error)] = error
            waiting += [error.__cause__, error.__context__]
    return list(found.values())


def is_view_or_slice(value: Any) -> bool:
    """Whether it is one that was left behind."""
    return id(value) in _left_behind or (type(value) is np.ndarray and id(value.base) in _left_behind)


def _bind_variables_to_copies(frame: FrameType, is_due: Callable[[Any], bool]) -> None:
    for name, copy in _copies_in(frame.f_locals, is_due):
        _native.set_local(frame, name, copy)
    frame.f_globals.update(_copies_in(frame.f_globals, is_due))


def _copies_in(variables: Mapping[str, Any],
               is_due: Callable[[Any], bool]) -> list[tuple[str, NDArray[Any]]]:
    copies = [(name, value.copy()) for name, value in list(variables.items()) if is_due(value)]
    for _, copy in copies:
        copy.setflags(write=False)
    return copies
