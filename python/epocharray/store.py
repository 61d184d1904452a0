"""Reading a checkpoint or a stopped store in this process, without a job."""
import functools
import operator
import os
from typing import Any, Iterator, Mapping, NamedTuple, Optional, Union

from numpy.typing import ArrayLike, DTypeLike, NDArray

from . import _native
from ._described import stored_meta
from ._readable import Readable
from ._records import row_of
from .attributes import SavedAttributes
from .errors import DataUnavailable, UsageError


class _Commit(NamedTuple):
    """All that another process needs to find the same bytes."""

    folder: bytes
    epoch: int
    name: str


@functools.lru_cache(maxsize=2)  # Dask unpickles an array anew for each task.
def _reopen(commit: _Commit) -> _native.Store:
    try:
        native = _native.Store(commit.folder, commit.epoch)
    except UsageError as error:
        raise DataUnavailable(f"epoch {commit.epoch} can no longer be read: {error}") from None
    if native.commit_name() != commit.name:
        raise DataUnavailable(f"{os.fsdecode(commit.folder)} has another epoch {commit.epoch} now "
                              "than the one that was opened")
    return native


class _Source:
    """An open commit. A pickled one is opened again by its first read, and not by unpickling, since
    an exception there would hang a pool of processes."""

    def __init__(self, commit: _Commit, native: Optional[_native.Store] = None) -> None:
        self.commit, self._native, self._is_closed = commit, native, False

    def __reduce__(self) -> tuple[Any, ...]:
        return _Source, (self.commit,)

    def native(self) -> _native.Store:
        if self._is_closed:
            raise UsageError(f"{os.fsdecode(self.commit.folder)} was closed")
        self._native = native = self._native or _reopen(self.commit)
        return native

    def close(self) -> None:
        self._is_closed, self._native = True, None


class _Records:
    """Stands for a native array, and can be pickled."""

    def __init__(self, source: _Source, name: str) -> None:
        native = source.native().open(name)
        self.source, self.name, self.size = source, name, native.size
        self.record_bytes, self.type = native.record_bytes, native.type
        self._per_block, self._per_extent = native.records_per_block(), native.records_per_extent()

    def records_per_block(self) -> int:
        return self._per_block

    def records_per_extent(self) -> int:
        return self._per_extent

    def get(self, starts: ArrayLike, into: NDArray[Any], /) -> None:
        self.source.native().open(self.name).get(starts, into)

    def get_chunks(self, starts: list[Any], into: NDArray[Any], /) -> None:
        self.source.native().open(self.name).get_chunks(starts, into)


class SavedArray(Readable):
    """An array of a Store. Indexing copies, and works as in h5py. It can't be written.

    Any thread may read it. A pickle holds no data, only the folder's path and the commit's name. If
    the bytes are damaged, or were pruned or overwritten since, a read raises DataUnavailable.
    """

    _native: _Records

    def __dask_tokenize__(self) -> tuple[Any, ...]:
        return (*self._native.source.commit, self.name, repr(self._row))


class Store(Mapping[str, SavedArray]):
    """The arrays of one commit, by name. It comes from `open`, and can be pickled."""

    __eq__, __hash__ = object.__eq__, object.__hash__  # A Mapping would compare the arrays.

    def __init__(self, source: _Source) -> None:
        self._source = source

    @property
    def epoch(self) -> int:
        return self._source.commit.epoch

    @property
    def attrs(self) -> SavedAttributes:
        return SavedAttributes(self._source.native())

    def open(self, name: str, dtype: DTypeLike = None) -> SavedArray:
        """With `dtype`, the array's records are seen as that: for a C++ struct."""
        records = _Records(self._source, name)
        array = SavedArray(records, row_of(records, dtype))
        array._meta = stored_meta(self.attrs, name, array.dtype)
        return array

    def close(self) -> None:
        """Closes the files now. Otherwise they stay open as long as one of the arrays lives."""
        self._source.close()

    def __enter__(self) -> "Store":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __getitem__(self, name: str) -> SavedArray:
        if name not in self:
            raise KeyError(name)
        return self.open(name)

    def __contains__(self, name: object) -> bool:
        return isinstance(name, str) and self._source.native().exists(name)

    def __iter__(self) -> Iterator[str]:
        return iter(self._source.native().array_names())

    def __len__(self) -> int:
        return len(self._source.native().array_names())

    def __repr__(self) -> str:
        return f"<epocharray.Store {os.fsdecode(self._source.commit.folder)!r} epoch {self.epoch}>"


def open(folder: Union[str, "os.PathLike[str]"], epoch: Optional[int] = None) -> Store:
    """Opens a folder of checkpoints, or the --dir of a stopped store on one host, for reading.

    Without `epoch` it takes the last commit there. It needs no write access, changes nothing, and
    keeps no job from starting.
    """
    if epoch is not None and operator.index(epoch) < 0:
        raise ValueError(f"there is no epoch {epoch}: leave it out to get the last")
    path = os.fsencode(folder)
    if not os.path.isabs(path):
        path = os.path.join(os.getcwdb(), path)
    native = _native.Store(path, epoch)
    return Store(_Source(_Commit(path, native.epoch(), native.commit_name()), native))
