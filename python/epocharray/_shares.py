"""The items of a share, and whether the loops over them have finished the ones that they took.

Several threads may ask at once, and the library knows only whether any of them has found the end.
So each loop gets an iterator of its own. Python tells an iterator nothing of an exception. But the
frame that runs the loop shows where it has stopped.
"""
import contextlib
import dis
import inspect
import sys
import traceback
import types
from typing import Any, Callable, Iterator, Optional

from . import _attempts, _native


def _instruction(frame: types.FrameType) -> str:
    code, place = frame.f_code.co_code, frame.f_lasti
    while code[place] == dis.EXTENDED_ARG:
        place += 2
    return dis.opname[code[place]]


class _Taker:
    """A loop that is amid an item."""

    def __init__(self, frame: types.FrameType, is_plain_for: bool) -> None:
        self.caller, self.first_frame = _attempts.caller(), frame
        while frame.f_back and frame.f_code.co_flags & (inspect.CO_GENERATOR
                                                        | inspect.CO_ASYNC_GENERATOR):
            frame = frame.f_back
        self._frame = frame  # Of the function that gets the items. It keeps that one's variables.
        # It is `for item in share`, and no `break` or `return` has left it.
        self.must_end = is_plain_for and frame is self.first_frame
        # Unlike `list(islice(share, 4))`, which has its items once it returns.
        self.is_for = "FOR_ITER" in (_instruction(frame), _instruction(self.first_frame))

    def may_have_failed(self) -> bool:
        return self.must_end or not ("RETURN" in _instruction(self._frame) or self._is_running())

    def _is_running(self) -> bool:
        return any(each is self._frame for top in sys._current_frames().values()
                   for each, _ in traceback.walk_stack(top))


class SharedItems(Iterator[Any]):
    def __init__(self, share: _native.Share, item_at: Callable[[Any], Any]) -> None:
        self.share, self._item_at, self._has_ended = share, item_at, False
        self.takers: dict[object, list[_Taker]] = {}  # By thread or task.

    def __iter__(self) -> Iterator[Any]:
        return _Loop(self, sys._getframe().f_back)

    def __next__(self) -> Any:
        item = None if self._has_ended else self.share.next()
        if item is None:
            self._has_ended = True
            raise StopIteration
        return self._item_at(item)

    def go_on(self) -> list[_Taker]:
        """The caller has asked for more, so its earlier loops were batches, unless they failed."""
        takers = self.takers.setdefault(_attempts.caller(), [])
        takers[:] = filter(_Taker.may_have_failed, takers)
        return takers

    def has_unfinished_loop(self) -> bool:
        return any(taker.is_for or taker.may_have_failed()
                   for takers in list(self.takers.values()) for taker in list(takers))

    def forget_loops(self) -> None:
        self.takers.clear()


class _Loop(Iterator[Any]):
    def __init__(self, items: SharedItems, maker: Optional[types.FrameType]) -> None:
        self._items = items
        self._taker: Optional[_Taker] = None
        self._for_frame = maker if maker and _instruction(maker) == "GET_ITER" else None

    def __iter__(self) -> Iterator[Any]:
        return _Loop(self._items, sys._getframe().f_back)

    def __next__(self) -> Any:
        try:
            item = next(self._items)
        except StopIteration:
            if self._taker is not None:
                with contextlib.suppress(KeyError, ValueError):
                    self._items.takers[self._taker.caller].remove(self._taker)
            self._taker = self._for_frame = None
            self._items.go_on()
            raise
        if self._taker is None and (frame := sys._getframe().f_back):
            self._taker = _Taker(frame, frame is self._for_frame)
            self._items.go_on().append(self._taker)
        return item

    def __del__(self) -> None:
        """A `for` drops its iterator at once, be it at a `break` or where an exception arose."""
        if self._taker is None or sys._getframe().f_back is not self._taker.first_frame:
            return
        instruction = _instruction(self._taker.first_frame)
        if instruction in ("POP_TOP", "POP_ITER"):
            self._taker.must_end = False
        elif instruction == "FOR_ITER":  # An `islice` around it is full.
            self._taker.is_for = False
