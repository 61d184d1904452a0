"""What all science calls share: from their arguments to a job or a command, and back."""
import contextlib
import functools
import os
import sys
import tempfile
from typing import Any, Callable, Iterator, Mapping, NamedTuple, Optional

import numpy as np

from . import _command, _in_process, _tables, _units, _wording
from .array import Array
from .errors import UsageError
from .job import Job, _has_launcher, _is_at_prompt, join
from .phase import Phase

# The options that may have units: lengths, and others with their powers of length,
# velocity and mass.
LENGTHS = ("box", "radius", "edges", "link", "softening")
DIMENSIONS = {"dt": (1, -1, 0), "until": (1, -1, 0), "snapshot_at": (1, -1, 0), "G": (1, 2, -1),
              "critical_density": (-3, 0, 1)}
# The options that take either a column's name or the values themselves, each with the input that it
# belongs to.
VALUES = {"velocity": "input", "mass": "input", "weight": "input", "reference_weight": "reference"}
# The column for such weights, so that no reference's column passes for the same. As in
# trees/tasks/inputs.cc.
UNNAMED_WEIGHTS = "the given array"
# What messages call the rows that were given in memory.
WORDS = {"input": "the points", "reference": "the reference"}
SEARCHES = ("knn", "match", "pairs", "fof", "haloes", "density")
COLUMN_LISTS = ("position", "sky", "velocity", "keep", "reference_position", "reference_sky",
                "overdensity", "reference_keep", "carry")


def takes_job_first(function: Callable[..., Any]) -> Callable[..., Any]:
    """Lets `knn(job, points)` stand for `knn(points, job=job)`."""
    @functools.wraps(function)
    def call(*arguments: Any, **options: Any) -> Any:
        if arguments and isinstance(arguments[0], Job):
            return function(*arguments[1:], job=arguments[0], **options)
        return function(*arguments, **options)
    return call


class ResidentTree(NamedTuple):
    """A tree in this process's memory, as the points or the reference of a call."""

    held: Any


class Call(contextlib.ExitStack):
    """One science call. Its results can be fetched until its `with` block ends.

    `options` are named as the command's options are. With a job they are passed to the function of
    the same name in `_science`. Without one, a search of points in memory runs in this process if
    it can, and all else goes to the command. Only `job`, `quiet` and `table` are used here.
    """

    def __init__(self, command: str, points: Any, options: Mapping[str, Any]) -> None:
        super().__init__()
        self.command = command
        self.options = {name: value for name, value in options.items() if value is not None}
        self.options["input"] = points
        inputs = [self.options.get(name) for name in ("input", "reference")]
        self.job: Optional[Job] = self.options.pop("job", None)
        if self.job is None and any(isinstance(table, Array) for table in inputs):
            self.job = join()
        if self.job is not None:
            self.enter_context(self.job._leading("call"))
        self.quiet = self.options.pop("quiet", False)
        self.as_astropy = self.options.pop("table", any(map(_tables.is_from_astropy, inputs)) or None)
        self.output = os.fspath(self.options.pop("output", ""))
        self._kept_units: dict[str, Any] = {}
        self._kept_apart: dict[str, Any] = {}  # Columns for nbody's result that fit in no file.
        self.folder = ""  # For the command's files.
        self._results: list[_tables.RawTable] = []  # Of a search in this process.

    def run(self, default_array: Optional[str], **callbacks: Any) -> dict[str, Any]:
        """Returns the command's figures. `default_array` is None for a call that writes no table."""
        is_search = (self.command in (*SEARCHES, "mesh", "power")
                     and (not self.output or _is_file(self.output)))
        if self.job is not None and is_search:
            self._allow_scratch(self.job, None if self.output else default_array)
        rows = self._take_inputs()
        if (figures := self._try_in_process(rows)) is not None:
            return figures
        if self.job is None:
            self.folder = self.enter_context(tempfile.TemporaryDirectory(prefix="epocharray-"))
        for name in WORDS:
            if name in self.options:
                self.options[name] = self._name_of(name, rows.get(name, self.options[name]))
        if not self.output and default_array is not None:
            self.output = default_array if self.job else os.path.join(self.folder, "output.h5")
        if self.output:
            self.options["output"] = self.output
            if self.job is not None:
                self.options["is_array"] = not _is_file(self.output)
        if self.job is None:
            return _command.run(self.command, self.options, self.folder, self._say, self._reword)
        with _wording.rewording_errors(self._reword):
            with _ending_at_ctrl_c(self.job):
                from . import _science  # Only now, since it loads HDF5 and CFITSIO.
                run: Callable[..., dict[str, Any]] = getattr(_science, self.command)
                callbacks["explain"] = lambda line: self._say(self._reword(line))
                figures = run(self.job._job, self.options | callbacks)
                if _is_at_prompt():  # Or the call's last drops would wait for the user's next sync.
                    self.job.sync()
                return figures

    def build_resident_tree(self) -> tuple[ResidentTree, _tables.Rows]:
        """In place of `run`. Also returns the tree's own copy of the table."""
        self._check_is_for_resident_tree()
        rows = self._take_inputs()
        points = rows["input"]
        if not _in_process.has_room(points.count, more_bytes=points.count * points.dtype.itemsize):
            raise UsageError(f"{points.count} points are too many for a tree in memory: "
                             "give a job first, as in Tree(ea.join(), points)")
        points.columns = {name: values.copy() for name, values in points.columns.items()}
        return ResidentTree(self._run_in_process(rows)), points

    def result(self, part: str = "") -> Any:
        """None if the output went to a file of the caller's."""
        if self.job is not None:
            is_stored = self.output and not _is_file(self.output)
            return self.job.open(self.output + (part and "." + part)) if is_stored else None
        if self._results:
            raw = self._results[0 if self.command == "fof" and not part else -1]
            return _tables.for_user(raw, self.as_astropy, {})
        is_ours = os.path.dirname(self.output) == self.folder
        if not is_ours:
            return None
        table = _tables.for_user(_tables.read(self.output, part), self.as_astropy, self._kept_units)
        return _tables.with_columns(table, self._kept_apart) if self._kept_apart else table

    def _try_in_process(self, rows: Mapping[str, _tables.Rows]) -> Optional[dict[str, Any]]:
        """Returns the figures, or None if the call is for a job or the command."""
        others = [self.options[name] for name in WORDS if name in self.options and name not in rows]
        if any(isinstance(table, ResidentTree) for table in others):
            self._check_is_for_resident_tree()
            return self._run_in_process(rows) or {}
        if (self.job is not None or self.output or others or _has_launcher()
                or self.command not in SEARCHES
                or not self.options.keys() <= _in_process.OPTIONS.get(self.command, set())
                or self.options.get("min_members") == 0
                or not _in_process.has_room(sum(table.count for table in rows.values()))):
            return None
        try:
            return self._run_in_process(rows) or {}
        except (TypeError, MemoryError):
            return None  # The command reads texts such as "1arcsec", and has disks.

    def _check_is_for_resident_tree(self) -> None:
        if self.job is not None or self.output:
            raise TypeError("a tree in memory takes no job, no Array and no `output`")
        if unknown := sorted(self.options.keys() - _in_process.OPTIONS[self.command]):
            raise TypeError(f"for a tree in memory, there is no option `{unknown[0]}`")

    def _run_in_process(self, rows: Mapping[str, _tables.Rows]) -> Any:
        words = {"input": "the tree"} if self.command == "tree" else WORDS
        with _wording.rewording_errors(self._reword):
            held = {role: table.held(words[role]) for role, table in rows.items()}
            held |= {role: tree.held for role, tree in self.options.items()
                     if isinstance(tree, ResidentTree)}
            outcome, self._results = _in_process.run(self.command, {
                **self.options, **held, "explain": lambda line: self._say(self._reword(line))})
        return outcome

    def _allow_scratch(self, job: Job, result: Optional[str]) -> None:
        """Lets a search work beside an unfinished run, until the `with` block ends."""
        if job._job.allow_scratch(True) and result:
            self._say(f"the store has an unfinished run, so the array '{result}' lasts only as "
                      "long as this job. To keep the result, give a file as `output`")
        self.callback(lambda: job._job.is_open() and job._job.allow_scratch(False))

    def _take_inputs(self) -> dict[str, _tables.Rows]:
        """Makes the options plain, and returns the inputs that are tables in memory."""
        options = self.options
        _units.check_all_comoving_or_none(list(options.values()))
        rows = {name: self._rows_of(name) for name in WORDS
                if name in options
                and not isinstance(options[name], (str, os.PathLike, Array, ResidentTree))}
        for name, value in options.items():
            if name in VALUES and _holds_values(value):
                if VALUES[name] not in rows:
                    raise TypeError(f"for points in a file or a store, `{name}` names their columns")
                is_unnamed = (name == "weight" and "reference" in options
                              and "reference_weight" not in options)
                table, column = rows[VALUES[name]], UNNAMED_WEIGHTS if is_unnamed else name
                if name == "velocity" and self.command != "nbody" and _are_foreign(value, table):
                    column = "own_velocity"  # `fof` would convert a column named `velocity`.
                value = table.add_values(name, value, column)
            if name not in (*WORDS, *LENGTHS, *DIMENSIONS, "units", "reference_units"):
                _units.check_is_plain(value, f"`{name}`")
            options[name] = _plain(name, _units.with_duration_as_quantity(value))
        if self.command == "nbody" and "input" in rows:
            self._kept_units = {name: unit for name, unit in rows["input"].given_units.items()
                                if name not in _tables.COMPUTED and not isinstance(unit, str)}
            self._keep_apart(rows["input"].left_out)
        for name, table in rows.items():
            if table.is_turned:
                self._check_may_be_turned(name, table)
        self._take_lengths()
        for name in DIMENSIONS:
            if _units.has_unit(options.get(name)):
                options[name] = self._in_units_of(rows.get("input"), name)
        return rows

    def _rows_of(self, role: str) -> _tables.Rows:
        prefix = "" if role == "input" else "reference_"
        given = [name for name in (prefix + "position", prefix + "sky") if name in self.options]
        named = [column for name in given for column in _plain(name, self.options[name])]
        lists = ["reference_keep"] if role == "reference" else ["keep", "carry"]
        lists += [] if "reference" in self.options else ["reference_keep"]
        kept = [column for name in lists for column in _plain(name, self.options.get(name, ()))]
        rows = _tables.Rows(self.options[role], keeps_text=self.command == "nbody", named=named,
                            may_be_single="reference" in self.options,
                            texts=() if self.command == "nbody" else kept)
        self.enter_context(_wording.rewording_errors(lambda text: text + rows.describe_doubts()))
        for option, columns in rows.choice.items():
            del self.options[given[0]]
            self.options[prefix + option] = columns
        return rows

    def _keep_apart(self, columns: Mapping[str, Any]) -> None:
        """Dates and the like don't go through the command. A result in memory gets them afterwards."""
        keep = self.options.get("keep")
        kept = {name: column for name, column in columns.items()
                if name.lower() not in _tables.COMPUTED and (not keep or name in keep)}
        if self.job is None and not self.output:
            self._kept_apart = kept
            if keep:
                self.options["keep"] = [name for name in keep if name not in kept] or ["none"]
        elif kept and self.output:
            self._say(f"the output can't hold {', '.join(kept)}: convert such columns to numbers or text")

    def _check_may_be_turned(self, role: str, rows: _tables.Rows) -> None:
        """The positions are in ICRS by now, but nothing tells the axes of velocities or of a box."""
        options = self.options
        has_box = "box" in options or ("box" in rows.annotations and not options.get("open"))
        if has_box or (self.command == "nbody" and rows.has_velocities(options)):
            raise UsageError(
                f"{WORDS[role]}: coordinates are converted to ICRS, but "
                f"{'a box is' if has_box else 'velocities are'} not. To stay in their own axes, give "
                "`coordinates.cartesian.xyz.T` as the positions. If all else is in ICRS, give `coordinates.icrs`")

    def _take_lengths(self) -> None:
        """Passes lengths with units as numbers and one `length_unit`. The library converts them,
        since only it can see the units of a file."""
        lengths = {name: self.options[name] for name in LENGTHS if name in self.options}
        if not any(map(_units.has_unit, lengths.values())):
            return
        if not all(map(_units.has_unit, lengths.values())):
            raise TypeError(f"give units to all of {', '.join(lengths)}, or to none")
        lengths = {name: _units.quantity(value, name) for name, value in lengths.items()}
        unit = next(iter(lengths.values())).unit
        for name, value in lengths.items():
            self.options[name] = value.to_value(unit).tolist()
        if text := _units.text_of(unit):
            self.options["length_unit"] = text
            if self.command == "tree":
                self.options["implied_unit"] = True

    def _in_units_of(self, rows: Optional[_tables.Rows], name: str) -> Any:
        wanted = 1
        units = dict(zip(("position", "velocity", "mass"), rows.units(self.options) if rows else ("", "", "")))
        for column, power in zip(units, DIMENSIONS[name]):
            if power and not units[column]:
                raise UsageError(f"`{name}` can have a unit only if the points are a table with "
                                 "units in memory; give a number, in the units of the points")
            wanted *= _tables.astropy_unit(column, units) ** power
        if name == "dt" and rows and self._is_comoving(rows):
            raise UsageError("this run is comoving, so `dt` is a step in ln a, and has no unit. "
                             "Give a number, or `static=True` for a system that does not expand")
        if name == "snapshot_at" and rows and self._is_comoving(rows):
            raise UsageError("this run is comoving, so `snapshot_at` takes plain redshifts")
        return np.asarray(_units.quantity(self.options[name], name).to_value(wanted)).tolist()

    def _is_comoving(self, rows: _tables.Rows) -> bool:
        header = rows.annotations
        is_periodic = ("box" in self.options or "box" in header) and not self.options.get("open")
        return "cosmology" in header and is_periodic and not self.options.get("static")

    def _name_of(self, role: str, table: Any) -> str:
        if isinstance(table, Array):
            len(table)  # Raises if it was dropped: its name may stand for another array by now.
            if seen_as := table._other_type():
                self.options[role + "_type"] = seen_as
            return table.name
        if not isinstance(table, _tables.Rows):
            return str(os.fspath(table))
        if self.job is not None:
            return self._store(self.job, f"_{role}", table)
        table.save(path := os.path.join(self.folder, f"{role}.npy"))
        return path

    def _store(self, job: Job, name: str, rows: _tables.Rows) -> str:
        """Every worker has the same rows, and stores its share of them."""
        def fill(phase: Phase) -> None:
            if name in job:
                job[name].drop()
            array = job.array(name, rows.count, rows.dtype)
            phase.attrs[name + ":header"] = rows.annotations
            for share in phase.share(array):
                array[share] = rows[share]

        def drop(_kind: object, error: Optional[BaseException], _traceback: object) -> None:
            # A phase after a refusal would tell a resume that the program had caught it.
            is_refusal = isinstance(error, (UsageError, TypeError))
            if job._job.is_open() and (error is None or (is_refusal and _is_at_prompt())):
                job.phase(f"drop {name}", lambda _: job[name].drop())

        job.phase(f"store {name}", fill)
        self.push(drop)
        return name

    def _reword(self, line: str) -> str:
        for role, words in WORDS.items() if self.job or self.folder else ():
            ours = f"array '_{role}'" if self.job else os.path.join(self.folder, f"{role}.npy")
            line = line.replace(ours, words)
        return _wording.with_arguments(line, self.command, has_job=self.job is not None)

    def _say(self, line: str) -> None:
        if not self.quiet and (self.job is None or self.job._job.speaks()):
            print(line, file=sys.stderr, flush=True)


def _plain(name: str, value: Any) -> Any:
    if name in COLUMN_LISTS:
        return str(value).split(",") if isinstance(value, (str, int, float)) else list(value)
    if name in ("units", "reference_units"):
        return [f"{column}={_units.text_of(unit)}" for column, unit in value.items()]
    if name == "cosmology":
        if isinstance(value, Mapping):
            return [f"{key}={number}" for key, number in value.items()]
        return ",".join(map(str, np.ravel(value).tolist())).split(",")
    if isinstance(value, np.generic):
        value = value.item()
    return str(value) if name in VALUES else value


def _holds_values(option: Any) -> bool:
    if _units.has_unit(option):
        return True
    parts = np.asarray(option)
    is_text = parts.dtype.kind not in "biuf" and all(
        isinstance(part, (str, bytes)) for part in parts.flat)
    return parts.ndim > 0 and not is_text


def _are_foreign(velocities: Any, rows: _tables.Rows) -> bool:
    """Whether the rows' header has GADGET's convention, but for other velocities than these."""
    if not rows.annotations.get("cosmology", {}).get("velocity_exponent"):
        return False
    names = "Velocities", "Velocity", "velocity"
    return os.path.basename(str(getattr(velocities, "name", ""))) not in names[:2] and not any(
        np.array_equal(rows.columns[name], velocities) for name in names if name in rows.columns)


def _is_file(output: str) -> bool:
    return bool(os.path.splitext(output)[1])


@contextlib.contextmanager
def _ending_at_ctrl_c(job: Job) -> Iterator[None]:
    """Ctrl-C ends the job also if it arrives while the library has called back into Python."""
    try:
        yield
    except KeyboardInterrupt:
        job._job.fail("KeyboardInterrupt", False)
        raise
