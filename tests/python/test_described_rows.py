"""Rows that carry a header are, to NumPy, exactly what plain rows are."""

import operator
import sys
import warnings

import astropy.units as u
import numpy as np
import pytest
from numpy.lib import recfunctions

from harness import BUILD

sys.path.insert(0, str(BUILD / "python"))
described = pytest.importorskip("epocharray._described")

NAMES = """
    all any argmax argmin argsort around array_split atleast_2d average clip concatenate copy
    corrcoef count_nonzero cov cross cumsum diag diff dot flatten flip gradient histogram hstack
    inner interp isclose item max mean median min nanmean nanmedian nonzero outer percentile prod
    ptp ravel round sort squeeze stack std sum tolist trace transpose unique var vstack where
""".split()
OPERATORS = "add sub mul matmul truediv floordiv mod pow eq ne lt le gt ge and_ or_ xor".split()
SQUARE = np.array([[1.0, 2, 4], [3, 9, 5], [8, 6, 7]])
RECORDS = np.array([(1, 10.0), (3, 30.0)], [("id", "i8"), ("gas", "f8")])


def with_units(rows, **units):
    return described.Bodies.of(rows, described.meta_of({"units": units}))


def outcome(function, *arguments):
    def shown(value):
        if isinstance(value, (list, tuple)):
            return list(map(shown, value))
        return repr(value.filled()) if np.ma.isMA(value) else repr(value)

    try:
        with warnings.catch_warnings():
            warnings.simplefilter("ignore")
            return shown(function(*arguments))
    except (ArithmeticError, AttributeError, LookupError, TypeError, ValueError):
        return "refused"


@pytest.mark.parametrize("rows", [SQUARE, SQUARE[0], SQUARE[0, :1], SQUARE[:1, :1], RECORDS])
def test_numpy_gives_the_same_answers(rows):
    functions = [getattr(of, name) for of in (np, np.ma) for name in NAMES if hasattr(of, name)]
    functions += [operator.methodcaller(name) for name in NAMES]
    functions += [getattr(operator, name) for name in OPERATORS]
    masked = np.ma.masked_greater(SQUARE, 7)
    for others in (), (SQUARE,), (masked,), (SQUARE * u.m,), (SQUARE.view(np.matrix),):
        for function in functions:
            copies = [[each.copy() for each in (rows, *others)] for _ in range(2)]
            copies[0][0] = with_units(copies[0][0], position="kpc")
            assert outcome(function, *copies[0]) == outcome(function, *copies[1]), function


def test_a_join_keeps_its_defaults_and_the_units_of_both_sides():
    stars = np.array([(1, 1.0), (2, 2.0), (3, 3.0)], [("id", "i8"), ("stars", "f8")])
    sides = with_units(stars, stars="kg"), with_units(RECORDS, gas="g")
    joined = recfunctions.join_by("id", *sides, jointype="outer", defaults={"gas": 0.0})
    assert joined.filled()["gas"].tolist() == [10, 0, 30]
    assert described.header_in(joined.meta)["units"] == {"stars": "kg", "gas": "g"}
