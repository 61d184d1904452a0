"""astropy's coordinates in a user's table: which of them are the points, and their numbers."""
import sys
from typing import Any, Mapping, NamedTuple, Optional, Sequence

import numpy as np

from .errors import UsageError

# The library takes columns of these names, in any case, in preference to `ra` and `dec`.
POSITION_NAMES = ("position", "coordinates", "position_0", "coordinates_0")
_SAME_ANGLE_DEG = 1e-9


class Converted(NamedTuple):
    """Coordinates in ICRS, so that two catalogues in different frames can be matched."""

    columns: dict[str, Any]
    """`position`, or `ra` and `dec`."""
    is_turned: bool
    """Whether the positions have other axes, or another origin, than the user's own."""
    has_motions: bool

    @property
    def option(self) -> str:
        """The one that names such columns."""
        return "position" if len(self.columns) == 1 else "sky"


def are_coordinates(column: Any) -> bool:
    """A SkyCoord, a frame, a representation, or a list or a column of those."""
    module = sys.modules.get("astropy.coordinates")
    if module is None:
        return False
    if isinstance(column, (list, tuple)) or _holds_objects(column):
        column = next(iter(column), None)
    return isinstance(column, (module.SkyCoord, module.BaseCoordinateFrame,
                               module.BaseRepresentation))


def convert(given: Any) -> Converted:
    places = sys.modules["astropy.coordinates"].SkyCoord(
        list(given) if _holds_objects(given) else given).reshape(-1)
    icrs, has_motions = places.icrs, bool(places.data.differentials)
    if not _has_distances(places):
        angles = {"ra": icrs.spherical.lon.to("deg"), "dec": icrs.spherical.lat.to("deg")}
        return Converted(angles, False, has_motions)
    if not _has_distances(icrs):
        raise ValueError(
            "these coordinates lose their distances in ICRS: give the distances a unit")
    position, own = icrs.cartesian.xyz.T, places.cartesian.xyz.T
    is_turned = bool((abs(position - own) > 1e-6 * abs(own).max(1)[:, None]).any())
    return Converted({"position": position}, is_turned, has_motions)


def chosen_among(places: Sequence[str], named: Sequence[str]) -> Optional[str]:
    """Which column of coordinates to convert. `named` is what `position` or `sky` names."""
    if len(named) == 1 and named[0] in places:
        return named[0]
    if len(places) > 1 and not named:
        raise UsageError(f"the table has several columns of coordinates: {', '.join(places)}. Name "
                         "one with `position` or `reference_position`")
    return places[0] if len(places) == 1 else None


def check_has_no_rival(name: str, converted: Converted, others: Mapping[str, Any]) -> None:
    """The library would pass over the coordinates for such a column. `others` are plain arrays."""
    if converted.option == "position":
        rivals = ["position"] if "position" in others else []
    else:
        rivals = [other for other in others if other.lower() in POSITION_NAMES]
        if not all(_agree(others.get(angle), ours) for angle, ours in converted.columns.items()):
            rivals += [angle for angle in converted.columns if angle in others]
    if rivals:
        raise UsageError(
            f"the table has coordinates in '{name}', and others in {', '.join(rivals)}. Name those "
            "that you mean with `position` or `sky`, or for the reference with "
            "`reference_position` or `reference_sky`")


def _agree(own: Any, angles: Any) -> bool:
    degrees = np.asarray(angles)
    return (own is not None and own.dtype.kind in "iuf" and own.shape == degrees.shape
            and np.allclose(own, degrees, rtol=0, atol=_SAME_ANGLE_DEG, equal_nan=True))


def _holds_objects(column: Any) -> bool:
    return getattr(getattr(column, "dtype", None), "kind", "") == "O" and np.ndim(column) == 1


def _has_distances(places: Any) -> bool:
    """astropy gives a direction the distance 1, without a unit."""
    distances = places.spherical.distance
    return bool(distances.unit != "" or (abs(distances.value - 1) > 1e-6).any())
