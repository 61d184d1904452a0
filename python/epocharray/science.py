"""Neighbours, matches, pair counts, groups and gravity. docs/python.md has examples.

The points are a file's name, N x 3 or N x 2 numbers, a structured array, a dict of arrays, a
DataFrame, an Arrow table, an astropy Table or SkyCoord, or an Array of the store. With a reference,
either may be a single point, which counts as a table of one row.

Without a job, a call runs on all cores of this host: a search of points in memory in this very
process, if there is room. It returns a structured array, or a QTable with units if it was given
something of astropy's. The bodies of a snapshot are a QTable too.

With a job as its first argument, a call is collective. It runs on that job's workers between phases,
and leaves its result in the store, as an Array.

Each call takes, as keywords, the options of the command of the same name. All calls have these:

output      A file, and the call then returns no table. With a job, a name without an extension is an
            array, which replaces any of that name.
position, sky, units
            Which columns hold the points, and units that they lack: sky="alpha,delta",
            units={"alpha": "rad"}. There are also reference_position and so on.
box, open   One length, or one for each axis, makes space periodic. By default the header says;
            open=True ignores it.
skip_bad    Leave out rows whose coordinates are masked or impossible, instead of refusing them.
table       Whether to return a QTable, whatever was given.
quiet       Don't say on stderr which columns and units are used.
workers, threads, cache, dir
            Only without a job: the shape of the cluster, and where its store is. With any of these
            but `threads`, a call starts a cluster however few the points are.

For points in memory, `velocity`, `mass` and `weight` may be arrays instead of names. Lengths and angles
may have units of astropy, unyt or pint if the points have units, and so may times and G for points
in memory.
"""
from typing import Any, Callable, NamedTuple, Optional, Sequence

import numpy as np

from ._call import Call, takes_job_first


@takes_job_first
def knn(points: Any, k: int = 8, *, reference: Any = None, kth_only: bool = False,
        keep: Any = None, reference_keep: Any = None, **options: Any) -> Any:
    """The exact k nearest neighbours of every point: among the others, or among `reference`.

    The result has `ids` (row numbers) and `distances`, nearest first, in the order of `points`.
    Between directions on the sky, distances are in degrees. `keep` and `reference_keep` are as for
    `match`. See help(epocharray.science) for what the points may be, and for the other options.
    """
    # `kth_only` gains a smaller result, of one number for each point. It is off since most uses
    # need the ids. Use it for densities. journal/catalogues.md times it, but the gain was not
    # measured.
    with Call("knn", points, dict(options, k=k, reference=reference, kth_only=kth_only, keep=keep,
                                  reference_keep=reference_keep)) as call:
        call.run("neighbours")
        return call.result()


@takes_job_first
def density(points: Any, k: int = 32, *, kernel: str = "wendland", mass: Any = None,
            self: bool = False, **options: Any) -> Any:
    """Each point's `density` and `smoothing_length`, which is the distance to its k-th neighbour.

    The `kernel`, "wendland" or "spline", ends at that length. `mass` is as for `nbody`. A point's
    own mass counts only with `self=True`, as it does in SPH.
    """
    with Call("density", points, dict(options, k=k, kernel=kernel, mass=mass, self=self)) as call:
        call.run("density")
        return call.result()


@takes_job_first
def match(points: Any, reference: Any = None, *, radius: Any, nearest: bool = False,
          unmatched: bool = False, keep: Any = None, reference_keep: Any = None,
          **options: Any) -> Any:
    """All pairs of a point and a reference that are at most `radius` apart; on the sky, in degrees.

    The result has `row`, `reference_row` and `distance`: by row, and then nearest first. Without a
    reference it has each pair of two points once, with the lower row first.

    With `nearest` a point has only its nearest match, and with `unmatched` too, a point without one
    has the `reference_row` -1. `keep` and `reference_keep` name columns to copy to the result, the
    latter as `reference_NAME`. Text comes as UTF-8 bytes.
    """
    with Call("match", points, dict(options, reference=reference, radius=radius, nearest=nearest,
                                    unmatched=unmatched, keep=keep,
                                    reference_keep=reference_keep)) as call:
        call.run("matches")
        return call.result()


@takes_job_first
def pairs(points: Any, edges: Any, *, reference: Any = None, weight: Optional[str] = None,
          **options: Any) -> Any:
    """A NumPy array with the number of pairs in each bin: edges[i] <= distance < edges[i + 1].

    Without a reference, each pair of two points counts once. `weight` names a column, and a pair
    then counts as the product of its weights. `reference_weight` is by default the same column, or 1
    if the reference has none of that name. With `log_bins=20`, `edges` has only the lowest and the
    highest edge, and there are 20 logarithmic bins between them.
    """
    with Call("pairs", points, dict(options, edges=edges, reference=reference, weight=weight)) as call:
        counts = call.run(None)["counts"]
    return np.array([float(count) if isinstance(count, str) else count for count in counts])


class Groups(NamedTuple):
    """What `fof` returns."""

    group: Any
    """For each point, the row of its group in the catalogue; or -1 if that is too small. With a job
    it is an Array whose records have the field `group`."""
    catalogue: Any
    """`members`, `mass`, `centre` and `velocity`, largest first."""


@takes_job_first
def fof(points: Any, link: Any, *, min_members: int = 1, velocity: Any = None, mass: Any = None,
        **options: Any) -> Optional[Groups]:
    """The friends-of-friends groups, in which friends are at most `link` apart.

    `velocity` and `mass` are as for `nbody`, and matter only to the catalogue.
    """
    with Call("fof", points, dict(options, link=link, min_members=min_members, velocity=velocity,
                                  mass=mass)) as call:
        call.run("fof")
        rows = call.result()
        catalogue = call.result("groups")
    if rows is None:
        return None
    return Groups(rows if call.job else np.asarray(rows["group"]), catalogue)


class Haloes(NamedTuple):
    """What `haloes` returns."""

    group: Any
    """As for `fof`."""
    catalogue: Any
    """That of `fof`, but the `centre` is the member of least potential. It also has `centre_row`,
    `centre_of_mass`, `vmax`, and for each overdensity a mass and a radius: `M200c` and `R200c`."""
    members: Any
    """None, unless they were asked for. The rows of all members, halo by halo: those of a halo
    begin at its `offset`. With a job it is an Array whose records have the field `row`."""


@takes_job_first
def haloes(points: Any, link: Any, *, min_members: int = 20, overdensity: Any = None,
           members: bool = False, softening: Any = None, velocity: Any = None, mass: Any = None,
           G: Any = None, **options: Any) -> Optional[Haloes]:
    """The groups of `fof`, with their centres of least potential, spherical masses and Vmax.

    `overdensity` is as in "200c,500c,200m,vir", or a list of those. Points without a cosmology have
    only multiples of their box's mean density, and of a `critical_density` if you give one.
    `velocity`, `mass`, `G` and `cosmology` are as for `nbody`. docs/searches.md has more.
    """
    with Call("haloes", points, dict(options, link=link, min_members=min_members, members=members,
                                     overdensity=overdensity, softening=softening,
                                     velocity=velocity, mass=mass, G=G)) as call:
        call.run("haloes")
        rows, catalogue = call.result(), call.result("groups")
        listed = call.result("members") if members else None
    if rows is None:
        return None
    if call.job:
        return Haloes(rows, catalogue, listed)
    return Haloes(np.asarray(rows["group"]), catalogue,
                  None if listed is None else np.asarray(listed["row"]))


@takes_job_first
def tree(points: Any, name: str, **options: Any) -> Any:
    """Builds the points' tree once, and saves it in the store. Without a job it needs `dir`.

    Every call then takes `name` for the points or the reference, or the Array that this returns if
    it has a job. `velocity` and `mass` are as for `fof`, and `weight` as for `pairs`. The options become
    the defaults of those calls. If `box` has another unit than the points, their lengths need one.
    `carry` names columns to store in the tree's order too, for `Tree.neighbours` and `density`.
    """
    with Call("tree", points, dict(options, name=name)) as call:
        call.run(None)
        return call.job.open(name) if call.job else None


class Totals(NamedTuple):
    """Sums over all bodies at one time."""

    step: int
    time: float
    kinetic: float
    potential: float
    momentum: Sequence[float]
    angular_momentum: Sequence[float]
    dt: float = 0
    """The length of the last step."""
    energy_change: float = 0
    """The relative error of the energy so far."""
    redshift: Optional[float] = None
    """Of a comoving run, whose `time` is the scale factor."""

    @property
    def energy(self) -> float:
        return self.kinetic + self.potential


class Run(NamedTuple):
    """What `nbody` returns without a job."""

    bodies: Any
    """At the end, in the order of the input. They can be the input of another run, since their `meta`
    has the units, the box, G and the time."""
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

    The run ends after `steps`, or at the time `until`, or at `to_redshift` if the bodies are a
    cosmological snapshot. Without `dt`, the accelerations choose the steps. On the way to an end
    each body takes its own, unless `global_step` is true. `snapshot_at` lists times, or redshifts,
    at which the bodies are also written beside the `output`. Snapshots replace those of another run
    only if `overwrite` is true. docs/nbody.md has more.

    With a job it returns the Totals before and after each step, and the bodies go only to `output`.
    `report` is then called on every worker as the totals become known. A worker that was restarted or
    left out may miss some steps, but never the first and the last.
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
        for name in ("snapshot_every", "snapshot_at"):
            wanted = options.get(name) if name == "snapshot_every" else name in call.options
            if wanted and not call.output:
                raise TypeError(f"`{name}` needs an `output`, after which the snapshots are named")
        figures = call.run("", report=note)
        if call.job is not None:
            return history
        return Run(call.result(), _totals(figures["first"]), _totals(figures["last"]))


def _totals(figures: dict[str, Any]) -> Totals:
    return Totals(**{name: figures[name] for name in Totals._fields if name in figures})
