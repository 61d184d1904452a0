"""Neighbours, matches, pair counts, groups and gravity. docs/python.md has examples.

The points are a file's name, N x 3 numbers, a structured array, a dict of arrays, a DataFrame, an
astropy Table or SkyCoord, or an Array of the store.

Without a job, a call runs on all cores of this host. It returns a structured array, or a QTable with
units if it was given something of astropy's. With a job as its first argument, it is collective, runs
on that job's workers between phases, and leaves its result in the store, as an Array.

All calls take the options of the command of their name as keywords. These are common to them:

output      A file, and the call then returns no table. With a job, a name without an extension is an
            array, which replaces any of that name.
position, sky, units
            Which columns hold the points, and units that they lack: sky="alpha,delta",
            units={"alpha": "rad"}. There are also reference_position and so on.
box, open   One length or three make space periodic. By default the header says; open=True ignores it.
skip_bad    Leave out rows whose coordinates are masked or impossible, instead of refusing them.
table       Whether to return a QTable, whatever was given.
quiet       Don't say on stderr which columns and units are used.
workers, threads, cache, dir
            Only without a job: the shape of the cluster, and where its store is.

Lengths, angles and times may be astropy Quantities, if the points have units.
"""
from typing import Any, Callable, NamedTuple, Optional, Sequence

from ._call import Call, takes_job_first


@takes_job_first
def knn(points: Any, k: int = 8, *, reference: Any = None, kth_only: bool = False,
        **options: Any) -> Any:
    """The exact k nearest neighbours of every point: among the others, or among `reference`.

    The result has `ids` (row numbers) and `distances`, nearest first, in the order of `points`.
    Between directions on the sky, distances are in degrees. See help(epocharray.science) for what
    the points may be, and for the other options.
    """
    with Call("knn", points, dict(options, k=k, reference=reference, kth_only=kth_only)) as call:
        call.run("neighbours")
        return call.result()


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


class Run(NamedTuple):
    """What `nbody` returns without a job."""

    bodies: Any
    """At the end, in the order of the input. They can be the input of another run."""
    first: Totals
    last: Totals


@takes_job_first
def nbody(bodies: Any, *, steps: Optional[int] = None, dt: Any = None, softening: Any = None,
          velocity: Any = None, mass: Any = None, G: Any = None,
          report: Optional[Callable[[Totals], object]] = None, **options: Any) -> Any:
    """Moves the bodies under their own gravity, and returns a Run.

    `velocity` names columns, or is 0 for bodies at rest. `mass` names a column, or is the mass of
    every body. `G` by default follows from the input's units, and is 1 if that has none. See
    help(epocharray.science) for what the bodies may be, and for the other options.

    With a job it returns the Totals before and after each step, and the bodies go only to `output`.
    `report` is then called on every worker as the totals become known.
    """
    history: list[Totals] = []

    def note(figures: dict[str, Any]) -> None:
        history.append(_totals(figures))
        if report is not None:
            report(history[-1])

    with Call("nbody", bodies, dict(options, steps=steps, dt=dt, softening=softening,
                                    velocity=velocity, mass=mass, G=G)) as call:
        if call.job is None and report is not None:
            raise TypeError("`report` needs a job; without one, each step's totals are printed")
        figures = call.run("", report=note)
        if call.job is not None:
            return history
        return Run(call.result(), _totals(figures["first"]), _totals(figures["last"]))


def _totals(figures: dict[str, Any]) -> Totals:
    return Totals(**{name: figures[name] for name in Totals._fields if name in figures})
