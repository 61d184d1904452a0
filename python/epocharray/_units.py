"""Finds the unit that a value carries, whichever library gave it one.

np.asarray drops every unit without a word, so users' values come through here first. The units of
unyt (yt, swiftsimio) and pint become astropy's of the same size. No number is changed for that.
"""
import datetime
import functools
import importlib
import importlib.util
import math
from typing import Any, Iterator, Optional

import numpy as np

from .errors import UsageError

# A size in SI units, with its powers of them.
Factor = tuple[float, tuple[tuple[str, float], ...]]

_PLAIN = frozenset({int, float, bool, str, np.ndarray, np.int64, np.float64, np.float32})
# The SI units, by what unyt and pint call their dimensions or root units.
_BASES = {"(length)": "m", "(mass)": "kg", "(time)": "s", "(angle)": "rad",
          "meter": "m", "gram": "g", "second": "s", "radian": "rad"}
# Of each kind, the units that dataflow/tables/units.cc can read.
_KNOWN = {"m": "cm m km au lyr pc kpc Mpc Gpc", "kg": "g kg Mearth Mjup Msun",
          "s": "s d yr Myr Gyr", "rad": "rad deg hourangle arcmin arcsec mas uas"}
# The libraries' parsecs and astronomical units differ by less than this.
_SAME_SIZE = 1e-9


def comes_from(library: str, value: Any) -> bool:
    return any(kind.__module__.partition(".")[0] == library for kind in type(value).__mro__)


def has_unit(value: Any) -> bool:
    """Whether it has one, or any item of a list or column of a table has."""
    return any(_own_unit(part) is not None for part in _parts(value))


def check_is_plain(value: Any, receiver: str) -> None:
    """For what can hold only numbers."""
    if type(value) in _PLAIN:
        return
    for part in _parts(value):
        unit = _own_unit(part)
        if unit is not None and str(unit) not in ("", "dimensionless"):
            raise TypeError(f"{receiver} can't keep the unit '{unit}'. Give plain numbers, as from "
                            f"`.to_value(unit)`, or pint's `.m_as(unit)`")


def check_all_comoving_or_none(values: list[Any]) -> None:
    """swiftsimio's arrays have the same `units` either way."""
    flags = {part.comoving for part in _parts(values)
             if hasattr(part, "comoving") and comes_from("unyt", part)
             and "(length)" in str(part.units.dimensions)}
    if {True, False} <= flags:
        raise UsageError("some of these arrays are in comoving units and others in physical ones. "
                         "Convert all with `.to_comoving()` or all with `.to_physical()`")


def split(value: Any) -> tuple[Any, Any]:
    """The numbers and their unit: astropy's, or None, or the text of another library's."""
    value = _unwrapped(value)
    unit = _own_unit(value)
    if unit is None or comes_from("astropy", unit):
        return value, unit
    if comes_from("unyt", value):
        return np.asarray(value), _translated(str(unit), _factors_of_unyt(unit))
    if comes_from("pint", value):
        return value.magnitude, _translated(format(unit, "~"), _factors_of_pint(value))
    return value, str(unit)


def quantity(value: Any, name: str) -> Any:
    """The option of that name as astropy's Quantity. It may be a list of quantities."""
    if isinstance(value, (list, tuple)) or getattr(value, "dtype", None) == np.dtype(object):
        return _astropy().Quantity([quantity(item, name) for item in value])
    numbers, unit = split(value)
    if unit is None:
        raise TypeError(f"give units to all items of `{name}`, or to none")
    if isinstance(unit, str):
        raise TypeError(f"`{name}` has the unit '{unit}', but only units of astropy, unyt and pint "
                        "can be converted")
    return _astropy().Quantity(np.asarray(numbers), unit)


def with_duration_as_quantity(value: Any) -> Any:
    if isinstance(value, datetime.timedelta):
        return value.total_seconds() * _astropy().s
    if isinstance(value, np.timedelta64):
        return value / np.timedelta64(1, "s") * _astropy().s
    is_time_delta = comes_from("astropy", value) and hasattr(value, "sec")
    return value.to("s") if is_time_delta else value


def text_of(unit: Any) -> str:
    """As str(unit) of astropy's, which would round a scale to six digits."""
    if isinstance(unit, str):
        return unit
    if not comes_from("astropy", unit):
        unit = split(1 * unit)[1]
    scale = getattr(unit, "scale", 1)
    if float(f"{scale:g}") == scale:
        return str(unit)
    return f"{float(scale)!r} {_astropy().CompositeUnit(1, unit.bases, unit.powers)}".strip()


def _parts(value: Any) -> Iterator[Any]:
    """The value, or all that it holds, less what surely has no unit."""
    if comes_from("pandas", value) and hasattr(value, "columns"):
        value = [column for _, column in value.items()]
    elif comes_from("astropy", value) and hasattr(value, "colnames"):
        value = [value[name] for name in value.colnames]
    elif isinstance(value, dict):
        value = list(value.values())
    elif getattr(value, "dtype", None) == np.dtype(object) and hasattr(value, "tolist"):
        value = value.tolist()
    if not isinstance(value, (list, tuple)):
        yield value
    elif not _PLAIN.issuperset(map(type, value)):
        for item in value:
            if not (type(item) in (list, tuple) and _PLAIN.issuperset(map(type, item))):
                yield from _parts(item)


def _own_unit(value: Any) -> Any:
    if comes_from("pandas", value):  # Its attributes may be the user's labels.
        return getattr(getattr(value, "dtype", None), "units", None)
    if comes_from("dask", value):
        return _own_unit(getattr(value, "_meta", None))
    if comes_from("xarray", value) and _own_unit(getattr(value, "data", None)) is not None:
        return _own_unit(value.data)
    for name in ("unit", "units"):
        unit = getattr(value, name, None)
        if unit is not None and not hasattr(unit, "dtype"):  # Or else it is a field of that name.
            return unit
    return None


def _unwrapped(value: Any) -> Any:
    """The quantity inside a container of pandas, xarray or Dask."""
    if _own_unit(value) is None:
        return value
    if comes_from("pandas", value):
        return getattr(value, "array", value).quantity
    if comes_from("xarray", value) and _own_unit(value.data) is not None:
        return _unwrapped(value.data)
    return value.compute() if comes_from("dask", value) else value


def _factors_of_unyt(unit: Any) -> Optional[tuple[Factor, ...]]:
    """None if it is no product of powers, as degrees Celsius are not."""
    if unit.base_offset != 0:
        return None
    factors = []
    for symbol, power in unit.expr.as_powers_dict().items():
        part = type(unit)(symbol, registry=unit.registry)
        powers = tuple((str(base), float(exponent * power))
                       for base, exponent in part.dimensions.as_powers_dict().items() if base != 1)
        factors.append((float(part.base_value) ** float(power), powers))
    return tuple(factors)


def _factors_of_pint(value: Any) -> Optional[tuple[Factor, ...]]:
    factors = []
    for name, power in value.to_tuple()[1]:
        if type(value)(0.0, name).to_root_units().magnitude != 0:
            return None
        size, roots = type(value)(1.0, name).to_root_units().to_tuple()
        powers = tuple((base, float(exponent * power)) for base, exponent in roots)
        factors.append((float(size) ** float(power), powers))
    return tuple(factors)


@functools.lru_cache(maxsize=256)
def _translated(text: str, factors: Optional[tuple[Factor, ...]]) -> Any:
    """By sizes, and not by names: yt's `h` is a number, and its `code_length` has no namesake."""
    units = _astropy()
    if factors is None or any(base not in _BASES for _, powers in factors for base, _ in powers):
        return units.UnrecognizedUnit(text)  # It is no length, velocity, mass, time or angle.
    product = units.dimensionless_unscaled
    for size, powers in factors:
        factor = units.CompositeUnit(size, [units.Unit(_BASES[base]) for base, _ in powers],
                                     [power for _, power in powers])
        product *= _in_nearest_known(factor)
    return product


def _in_nearest_known(factor: Any) -> Any:
    units, in_si = _astropy(), factor.si
    if len(in_si.bases) != 1 or str(in_si.bases[0]) not in _KNOWN:
        return factor
    known = [units.Unit(name) ** in_si.powers[0] for name in _KNOWN[str(in_si.bases[0])].split()]
    nearest = min(known, key=lambda each: abs(math.log(factor.to(each))))
    scale = factor.to(nearest)
    return nearest if abs(scale - 1) < _SAME_SIZE else units.Unit(scale * nearest)


def _astropy() -> Any:
    if importlib.util.find_spec("astropy") is None:
        raise UsageError("units are converted with astropy. Install it, or give plain numbers")
    return importlib.import_module("astropy.units")
