"""A tree that is built once and searched often. docs/python.md has examples."""
import operator
import os
import tempfile
from typing import Any, Iterator, NamedTuple, Optional

import numpy as np
from numpy.typing import NDArray

from . import _command, _in_process, _tables, _units, _wording, science, store
from ._call import Call, _is_file
from ._described import header_in
from .array import Array
from .errors import UsageError
from .files import Names, _names
from .job import Job, _has_launcher, join
from .phase import Phase

POINTS_PER_ITEM = 1 << 15
NEIGHBOURS_PER_BATCH = 1 << 20


class Neighbours(NamedTuple):
    """Some points that lie close together, each with all of its neighbours."""

    rows: NDArray[np.int64]
    """The points, as rows of the tree's input."""
    offsets: NDArray[np.int64]
    """The neighbours of rows[i] are those from offsets[i] up to offsets[i + 1], nearest first."""
    neighbours: NDArray[np.int64]
    """Their rows."""
    distances: NDArray[np.float64]
    """In the points' unit, or in degrees on the sky."""
    columns: dict[str, NDArray[Any]]
    """The chosen columns of the neighbours, without units. A missing float is NaN, and any other
    missing value is masked."""
    own_columns: dict[str, NDArray[Any]]
    """The same columns of the points themselves."""
    indices: Optional[NDArray[np.int64]] = None
    """For a tree in a job: the points' places in the tree's order. See `Tree.sort_to_rows`."""

    @property
    def owners(self) -> NDArray[np.int64]:
        """For each neighbour, the index of its point in `rows`."""
        return np.repeat(np.arange(len(self.rows)), np.diff(self.offsets))

    def sum(self, values: Any) -> NDArray[Any]:
        """Given a number for each neighbour, returns their sum for each point. A masked value
        contributes nothing, nor does the NaN of a neighbour that has NaN in one of `columns`."""
        values = np.ma.filled(values, 0)  # type: ignore
        for column in self.columns.values():
            if column.dtype.kind == "f" and (is_nan := np.isnan(column)).any():
                is_missing = is_nan.reshape(len(column), -1).any(axis=1)
                values = np.where(is_missing & np.isnan(values), 0, values)
        return np.bincount(self.owners, values, len(self.rows)).astype(float, copy=False)


class Tree:
    """`Tree(points, box=100)` is in this process's memory. Any number of threads may search it.

    `Tree(job, points, name="stars")` is saved in the job's store, and so may be larger than memory.
    Making it, `knn` and `match` are then collective, and called between phases.
    `Tree(job, "stars")` opens a saved tree. Give it `carry="mass,velocity"` as it is built,
    and `neighbours` reads those columns in the tree's order, which is far quicker.

    The points and options are those of help(epocharray.science). The tree has its own copy of the
    table, and its box is the default of its searches. `position`, `sky` and `units` describe only
    that table, so give the queries their own. Queries that have the same columns, and would be read
    otherwise, are refused until you do.
    """

    def __init__(self, *job_and_points: Any, quiet: bool = False, **options: Any) -> None:
        *jobs, points = job_and_points or (None,)
        if points is None or [type(job) for job in jobs] not in ([], [Job]):
            raise TypeError("Tree takes the points, or a job and the points, and then keywords")
        self._job: Optional[Job] = jobs[0] if jobs else options.pop("job", None)
        if self._job is None and isinstance(points, Array):
            self._job = join()
        self._source: Any = None  # What stands for the tree in a science call.
        self._carried: Optional[Array] = None  # Columns in the tree's order.
        self._defaults: dict[str, Any] = {"job": self._job, "quiet": True}
        if self._job is None:
            self._build_in_memory(points, dict(options, quiet=quiet))
        else:
            self._build_or_open(self._job, points, options, quiet)

    def _build_in_memory(self, points: Any, options: dict[str, Any]) -> None:
        from . import _science  # Only now, since it loads HDF5 and CFITSIO.
        if isinstance(points, (str, os.PathLike)):
            points = _read_file(os.fspath(points))
        with Call("tree", points, options) as call:
            self._source, rows = call.build_resident_tree()
        self._table: Any = rows.columns
        self._nulls: dict[str, int] = rows.annotations.get("nulls", {})
        self._open = _science.OpenTree(self._source.held)
        self._defaults["threads"] = call.options.get("threads")
        if call.as_astropy is not None:
            self._defaults["table"] = call.as_astropy

    def _build_or_open(self, job: Job, points: Any, options: dict[str, Any], quiet: bool) -> None:
        from . import _science
        name = points.name if isinstance(points, Array) else points
        is_saved = isinstance(name, str) and _science.rows_of_tree(job._job, name) != name
        if options or not is_saved:
            name = options.pop("name", "tree")
            science.tree(job, points, name, quiet=quiet, **options)
        self._open = _science.OpenTree(job._job, name)
        self._source = job.open(name)
        self._table = job.open(_science.rows_of_tree(job._job, name))
        self._nulls = header_in(self._table._meta).get("nulls", {})
        if self._open.carried():
            self._carried = job.open(self._open.carried())

    def __len__(self) -> int:
        """The rows of the input, also those that `skip_bad` has left out."""
        return len(self._table) if self._job is not None else int(self._source.held.rows())

    def __repr__(self) -> str:
        return f"<epocharray.Tree of {len(self)} points>"

    def knn(self, queries: Any = None, k: int = 8, **options: Any) -> Any:
        """`ea.knn(queries, k, reference=points)`, or without queries `ea.knn(points, k)`."""
        return science.knn(k=k, **self._arguments(queries, options))

    def match(self, queries: Any = None, *, radius: Any, **options: Any) -> Any:
        """`ea.match(queries, points, ...)`, or without queries `ea.match(points, ...)`."""
        return science.match(radius=radius, **self._arguments(queries, options))

    def _arguments(self, queries: Any, options: dict[str, Any]) -> dict[str, Any]:
        if "reference" in options:
            raise TypeError("the tree is the reference: give the other points as `queries`")
        if queries is None:
            return {**self._defaults, **options, "points": self._source}
        if self._job is None and isinstance(queries, (str, os.PathLike)):
            queries = _read_file(os.fspath(queries))
        return {**self._defaults, **options, "points": queries, "reference": self._source,
                "refuses_two_readings": True}

    def neighbours(self, *, radius: Any = None, k: Optional[int] = None, columns: Names = (),
                   phase: Optional[Phase] = None) -> Iterator[Neighbours]:
        """Batches in which each point comes once: with all other points that are at most `radius`
        away, or with the nearest `k`. A batch has up to a million neighbours, or a single point.

        For a tree in a job, call it in a phase's body, and give that `phase`. Each worker then gets
        its part of the batches, as from `phase.share`, and they feed one loop.
        """
        query = self._query(radius, k)
        names = self._column_names(_names(columns))
        if phase is None and self._job is not None and _has_launcher():
            raise UsageError("in a job, call `neighbours` in a phase's body, and give it `phase`")
        size = self._open.size()
        step = min(POINTS_PER_ITEM, NEIGHBOURS_PER_BATCH // (k or 1))
        starts = range(0, size, step)
        items = range(len(starts)) if phase is None else phase._shared(len(starts))
        batches = (batch for item in items
                   for batch in self._batches(query, range(starts[item], size)[:step], names))
        return batches if phase is None else phase._for_one_loop(batches)

    def sort_to_rows(self, values: Array, output: Any) -> Optional[Array]:
        """Collective, between phases. Puts results that were stored as `values[batch.indices]` into
        the order of the input, by one sort. `output` is a file, or an array, which is returned.
        A row that `skip_bad` has left out gets NaN, or an integer with all bits set."""
        if self._job is None or not isinstance(values, Array):
            raise TypeError("`sort_to_rows` needs a tree in a job, and an Array of that job")
        output = os.fspath(output)
        with self._job._leading("call"):
            self._open.sort_to_rows(values.name, output, not _is_file(output))
            return None if _is_file(output) else self._job.open(output)

    def _query(self, radius: Any, k: Optional[int]) -> Any:
        from . import _science
        if (radius is None) == (k is None):
            raise TypeError("give either `radius` or `k`")
        unit = ""
        if _units.has_unit(radius):
            length = _units.quantity(radius, "radius")
            radius, unit = length.value, _units.text_of(length.unit)
        with _wording.rewording_errors(lambda text: _wording.with_arguments(text, "Tree", True)):
            return _science.NeighbourQuery(self._open, None if radius is None else float(radius),
                                           unit, operator.index(k or 0))

    def _column_names(self, names: list[str]) -> list[str]:
        known = list(self._table if self._job is None else self._table.dtype.names or ["position"])
        for name in names:
            if name not in known:
                raise UsageError(f"the tree has no column '{name}', only {', '.join(known)}")
        return names

    def _batches(self, query: Any, points: range, names: list[str]) -> Iterator[Neighbours]:
        threads = _in_process.thread_count(self._defaults.get("threads"))
        carried = [name for name in names
                   if self._carried is not None and name in (self._carried.dtype.names or ())]
        count, arrays = query.list(points.start, points.stop, NEIGHBOURS_PER_BATCH, threads,
                                   bool(carried))
        if arrays:
            rows, offsets, neighbours, distances = arrays[:4]
            columns, own = self._columns_of((neighbours, rows),
                                            [name for name in names if name not in carried])
            if carried and self._carried is not None:
                own_places, places, records = arrays[5:]
                table = _tables.columns_of(records.view(self._carried.dtype))
                for name in carried:
                    columns[name] = _tables.marked_rows(table, name, self._nulls, places)
                    own[name] = _tables.marked_rows(table, name, self._nulls, own_places)
            yield Neighbours(rows, offsets, neighbours, distances, columns, own, *arrays[4:5])
            return
        # The parts aim below the limit, since the neighbours are not spread evenly.
        step = max(1, len(points) * NEIGHBOURS_PER_BATCH * 3 // (4 * count))
        for start in range(0, len(points), step):
            yield from self._batches(query, points[start:start + step], names)

    def _columns_of(self, lists: tuple[NDArray[Any], ...], names: list[str]) -> list[Any]:
        """For each list of rows, a dict of those columns."""
        table = self._table
        if self._job is not None and names:
            # Most rows are the neighbours of many, and are fetched once.
            distinct, places = np.unique(np.concatenate(lists), return_inverse=True)
            table = _tables.columns_of(table[distinct])
            lists = tuple(np.split(places, [len(lists[0])]))
        return [{name: _tables.marked_rows(table, name, self._nulls, rows) for name in names}
                for rows in lists]


def _read_file(path: str) -> NDArray[Any]:
    """The formats are read by a job, so the command imports the file into a store of its own."""
    with tempfile.TemporaryDirectory(prefix="epocharray-") as folder:
        with store.open(_command.import_file(path, "table", folder)) as saved:
            table = saved["table"]
            if not _in_process.has_room(len(table), more_bytes=2 * table.nbytes):
                raise UsageError(f"{path} is too large for a tree in memory: give a job first, "
                                 "as in Tree(ea.join(), path)")
            return np.asanyarray(table[:])
