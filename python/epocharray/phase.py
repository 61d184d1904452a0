"""Parallel loops, and the reductions that a sync computes."""
import io
import operator
import pickle
import types
from typing import Any, Callable, Iterator, Mapping, Optional, Union, overload

import numpy as np
from numpy.typing import ArrayLike, NDArray

from . import _attempts, _masks, _native, _units
from ._shares import Item, OneLoop
from .accumulator import Accumulator
from .array import Array
from .attributes import Attributes
from .errors import UsageError


class Results(Mapping[str, Any]):
    """The reductions of one sync, the same on every worker. A name with no contribution is absent.

    A reduction of one number is a number, and of more a flat array. A gather is a list.
    """

    def __init__(self, values: dict[str, Union[bytes, NDArray[Any]]]) -> None:
        self._values = values

    def __getitem__(self, name: str) -> Any:
        value = self._values[name]
        if not isinstance(value, bytes):
            return value.item() if value.size == 1 else value
        stream, gathered = io.BytesIO(value), []
        while stream.tell() < len(value):
            gathered.append(pickle.load(stream))
        return gathered

    def __iter__(self) -> Iterator[str]:
        return iter(self._values)

    def __len__(self) -> int:
        return len(self._values)

    def __repr__(self) -> str:
        return f"Results({dict(self)})"


class Reductions:
    """Contributions to the next sync, 4 MiB in all. A worker may contribute many times.

    Arrays combine element by element. Integers that meet floats count as floats, and in a sum a
    single integer 0 fits any length.
    Integers are reduced as int64: a sum wraps, and min and max refuse a larger uint64.
    A masked value contributes nothing, and an array that is masked in part is refused.
    """

    def __init__(self, native: _native.Job, is_handle: bool = False) -> None:
        self._job, self._receiver = native, native.reductions(is_handle)
        # Old work must neither change anything nor get a new handle.
        self._check_change: Callable[[], None] = _attempts.check_unnamed_change
        if is_handle:
            self._check_change = self._receiver.check_attempt_is_running
        self.attrs = Attributes(native, self._receiver, self._check_change)

    def on(self, array: Array) -> Array:
        """A handle of the array that names the running attempt. Threads that the program starts
        itself, such as a pool's or Dask's, write through it. So do generators, coroutines and an
        event loop's callbacks. Reads need none.

        A write through it raises EpochAborted once the attempt is aborted, so that old work can't
        count in the retry. A write without it raises UsageError, and so does the phase or the next
        sync. Call it in the body, in an item of `for_each`, or on the thread that calls `sync`.
        Generators, coroutines and callbacks may call `phase.on`, but not `job.on`.
        """
        self._check_change()
        handle = Array(self._job.on(array._native), array._row, is_handle=True)
        handle._meta = array._meta
        return handle

    def reductions(self) -> "Reductions":
        """As `on`, for reductions and `attrs`. A Phase is such a handle already."""
        self._check_change()
        return Reductions(self._job, is_handle=True)

    def sum(self, name: str, value: ArrayLike) -> None:
        self._reduce(name, _native.Reduce.sum, value)

    def min(self, name: str, value: ArrayLike) -> None:
        self._reduce(name, _native.Reduce.min, value)

    def max(self, name: str, value: ArrayLike) -> None:
        self._reduce(name, _native.Reduce.max, value)

    def gather(self, name: str, key: int, value: object) -> None:
        """Collects whatever can be pickled, in the order of the keys."""
        pickled = pickle.dumps(value)
        self._check_change()
        self._receiver.gather(name, key, pickled)

    def accumulate(self, array: Array, operator: str = "sum") -> Accumulator:
        """Collective, and a barrier. Until the sync, every worker may add to any row of the array,
        and nobody may write it. The operator is "sum", "min" or "max".

        It raises UsageError if any worker has written or resized the array in this epoch.
        """
        if operator not in ("sum", "min", "max"):
            raise ValueError(f"the operator must be 'sum', 'min' or 'max', not {operator!r}")
        self._check_change()
        native = self._job.accumulate(array._native, getattr(_native.Reduce, operator),
                                      array.dtype.str)
        return Accumulator(native, array, operator)

    def _reduce(self, name: str, how: _native.Reduce, value: ArrayLike) -> None:
        self._check_change()
        _units.check_is_plain(value, f"the reduction '{name}'")
        value = _masks.with_masks(value)
        mask = np.ma.getmask(value)  # type: ignore
        if mask.dtype == bool and mask.any():
            if mask.all():
                return
            raise UsageError(f"'{name}' was given an array with masked elements; say with .filled() "
                             "what they count as")
        values = np.ravel(value)
        if values.dtype.kind == "f":
            self._receiver.reduce_reals(name, how, values.astype(np.float64))
        elif values.dtype.kind in "biu":
            if how != _native.Reduce.sum and values.size > 0 and int(values.max()) >= 2**63:
                raise UsageError(f"'{name}' was given {values.max()}, but min and max take only "
                                 "what fits in an int64")
            self._receiver.reduce_integers(name, how, values.astype(np.int64))
        else:
            raise TypeError(f"only integers and floats can be reduced, not {values.dtype}")


def check_has_run(returned: object) -> None:
    """A call of an `async def`, or of a function that yields, runs none of its code."""
    if isinstance(returned, (types.CoroutineType, types.GeneratorType, types.AsyncGeneratorType)):
        raise UsageError(f"a body has returned a {type(returned).__name__}, which nobody would "
                         "run. Give a plain function that runs it, as with asyncio.run or list")


class Phase(Reductions):
    """One attempt at a phase. Valid inside its body only, where any thread may contribute."""

    def __init__(self, job: _native.Job, native: _native.Phase) -> None:
        super().__init__(job, is_handle=True)
        self._native = native
        self._share: Optional[_native.Share] = None  # The latest, and its loop.
        self._loop: Optional[OneLoop[Any]] = None

    @overload
    def share(self, items: int) -> Iterator[int]: ...
    @overload
    def share(self, items: Array, rows: Optional[int] = None) -> Iterator[slice]: ...

    def share(self, items: Union[int, Array], rows: Optional[int] = None) -> Iterator[Any]:
        """Collective. This worker's part of range(items), or of an array in slices of `rows`.

        Each item goes to exactly one worker. It is first assigned to the worker that has its data,
        but a worker that has run out steals from the others. The end of the loop is not a barrier.
        The next `share` or `for_each` ends this one, so nesting or zipping them is a UsageError.

        A share feeds one loop, on the body's thread, and an item is done when that loop asks for
        the next. The phase fails if a `break` or an exception ends the loop, or if another loop or
        thread asks. For several threads use `for_each`.
        """
        return self._for_one_loop(self._shared(items, rows))

    def _shared(self, items: Union[int, Array], rows: Optional[int] = None) -> Iterator[Any]:
        count, over, item_at = self._plan(items, rows)
        self._share = self._native.share(count, over)
        return map(item_at, iter(self._share.next, None))

    def _for_one_loop(self, items: Iterator[Item]) -> Iterator[Item]:
        self._forget_loop()
        self._loop = OneLoop(items, self._job, self._receiver)
        return self._loop

    def _forget_loop(self) -> None:
        if self._loop is not None:
            self._loop.forget()

    def skip_remaining_items(self) -> None:
        """Call it after a loop over a `share` that was left early on purpose, as by a search that
        has its answer. Nobody runs the items that were waiting for this worker."""
        if self._share is not None:
            self._share.skip_remaining_items()

    def for_each(self, items: Union[int, Array], body: Callable[[Any], object],
                 rows: Optional[int] = None) -> None:
        """Collective. As `share`, but calls `body` from all of this worker's threads."""
        count, over, item_at = self._plan(items, rows)
        self._native.for_each(
            count, over, lambda index: check_has_run(_attempts.run_body(body, item_at(index))))

    def _plan(self, items: Union[int, Array], rows: Optional[int]
              ) -> tuple[int, Optional[_native.Array], Callable[[Any], Any]]:
        if not isinstance(items, Array):
            return max(0, operator.index(items)), None, int
        if rows is not None and rows < 1:
            raise ValueError("a slice must have at least one row")
        over, per_row, length = items._native, items._records_per_row, len(items)
        step = operator.index(rows or max(1, self._native.large_chunk_records(over) // per_row))
        if rows is None:
            step += -step % items._band_rows
        return step * per_row, over, lambda i: slice(i * step, min((i + 1) * step, length))
