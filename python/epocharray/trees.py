"""Files, nearest neighbours and gravity. See docs/files.md for the formats.

All of these are collective, run phases of their own, and so are called between phases.
"""
import contextlib
import os
import sys
import warnings
from typing import Any, Callable, Iterator, Mapping, NamedTuple, Optional, Sequence, Union

from . import _native
from .array import Array
from .job import Job

Path = Union[str, "os.PathLike[str]"]
Names = Union[str, Sequence[str]]
"""Columns: ["ra", "dec"] or "ra,dec"."""
Units = Optional[Mapping[str, Any]]
"""Units that the input lacks or has wrong, by column: {"ra": "rad"}. astropy's units will do."""


def import_file(job: Job, path: Path, name: str, columns: Names = (), check: bool = True) -> Array:
    """Copies FILE or FILE:PART into a new array, which appears whole or not at all.

    With `check`, a `position` must not be NaN or infinite.
    """
    left_out = _native.import_file(job._job, os.fspath(path), name, _names(columns), check)
    if left_out:
        warnings.warn(f"{path}: left out, having no rows of fixed size: {', '.join(left_out)}",
                      stacklevel=2)
    return job.open(name)


def export(array: Array, path: Path, columns: Names = ()) -> None:
    """Writes a .npy, .h5, .fits or .csv file, which has its name only once it is whole."""
    lost = _native.export_array(array._native, os.fspath(path), _names(columns))
    if lost:
        warnings.warn(f"{path}: unlike .h5 and .fits, it does not record the unit or null value of: "
                      f"{', '.join(lost)}", stacklevel=2)


def knn(job: Job, points: Union[Array, Path], k: int = 8, *, output: Path = "neighbours",
        position: Names = (), sky: Names = (), reference: Union[Array, Path] = "",
        reference_position: Names = (), reference_sky: Names = (),
        kth_only: bool = False, units: Units = None, reference_units: Units = None,
        open: bool = False, quiet: bool = False) -> Optional[Array]:
    """The exact k nearest neighbours of every point: among the others, or among `reference`.

    The result has `ids` (row numbers) and `distances`, nearest first, in the order of `points`.
    Between sky coordinates, distances are in degrees. `output` is a file if it has an extension.
    Otherwise it is an array, which replaces any of that name, and is returned. So to keep the results
    of two searches, give them different names; a handle of the replaced array raises UsageError.

    An input whose header has a box is refused, unless `open` says that space is not periodic.
    Unless `quiet`, the first worker says on stderr which columns and units are used.
    """
    with _ending_at_ctrl_c(job):
        _native.knn(job._job, _input(points, position, sky, units),
                    _input(reference, reference_position, reference_sky, reference_units), k,
                    kth_only, _output(output), open, _explainer(job, quiet))
    return None if _is_file(output) else job.open(os.fspath(output))


class Totals(NamedTuple):
    """Sums over all bodies at one time."""

    step: int
    time: float
    kinetic: float
    potential: float
    momentum: Sequence[float]
    angular_momentum: Sequence[float]

    @property
    def energy(self) -> float:
        return self.kinetic + self.potential


def nbody(job: Job, bodies: Union[Array, Path], *, steps: int, dt: float, softening: float = 0,
          accuracy: float = 1e-3, output: Path = "", position: Names = (),
          velocity: Union[Names, int] = (), mass: Union[str, float] = "", units: Units = None,
          G: Optional[float] = None, open: bool = False, quiet: bool = False,
          report: Optional[Callable[[Totals], object]] = None) -> list[Totals]:
    """Takes leapfrog steps under gravity. Returns the totals before and after each.

    `velocity` names columns, or is 0 for bodies at rest. `mass` names a column, or is the mass of
    every body. `G` by default follows from the input's units, and is 1 if that has none.
    `units`, `open` and `quiet` are as for `knn`.
    `output`, as for `knn`, gets the final id, position, velocity and mass in the order of `bodies`.
    `report` is called on every worker as the totals become known.
    """
    history: list[Totals] = []

    def note(*totals: Any) -> None:
        history.append(Totals(*totals))
        if report is not None:
            report(history[-1])

    velocity_names = str(velocity) if isinstance(velocity, (int, float)) else velocity
    with _ending_at_ctrl_c(job):
        _native.nbody(job._job, _input(bodies, position, (), units, velocity_names, str(mass)),
                      steps, dt, softening, accuracy, _output(output), note, open,
                      _explainer(job, quiet), G)
    return history


@contextlib.contextmanager
def _ending_at_ctrl_c(job: Job) -> Iterator[None]:
    """Ctrl-C ends the job also if it arrives while the library has called back into Python."""
    try:
        yield
    except KeyboardInterrupt:
        job.fail("KeyboardInterrupt")
        raise


def _names(names: Names) -> list[str]:
    return names.split(",") if isinstance(names, str) else list(names)


def _input(table: Union[Array, Path], position: Names, sky: Names, units: Units,
           velocity: Names = (), mass: str = "") -> _native.PointInput:
    if isinstance(table, Array):
        len(table)  # Raises if it was dropped: its name may stand for another array by now.
    name = table.name if isinstance(table, Array) else os.fspath(table)
    return _native.PointInput(name, _names(position), _names(sky), _names(velocity), mass,
                              [f"{column}={unit}" for column, unit in (units or {}).items()])


def _explainer(job: Job, quiet: bool) -> Callable[[str], None]:
    is_first = job.rank == 0

    def explain(line: str) -> None:
        if is_first and not quiet:
            print(line, file=sys.stderr)
    return explain


def _is_file(output: Path) -> bool:
    return bool(os.path.splitext(output)[1])


def _output(output: Path) -> _native.Destination:
    return _native.Destination(os.fspath(output), not _is_file(output))
