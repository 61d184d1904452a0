"""Meshes, power spectra, Fourier transforms and initial conditions. docs/meshes.md has examples.

help(epocharray.science) says what the points may be, what a job changes, and the common options.
"""
import os
import tempfile
from typing import Any, NamedTuple, Optional

import numpy as np
from numpy.typing import NDArray

from . import _units
from ._call import Call, takes_job_first
from .array import Array
from .errors import UsageError


@takes_job_first
def deposit(points: Any, cells: int, *, scheme: str = "cic", weight: Any = None,
            project: Optional[str] = None, **options: Any) -> Any:
    """The mass in each cell of a periodic box, indexed by x, y and z, as from `epocharray mesh`.

    `scheme` is "ngp", "cic" or "tsc". `weight` replaces the masses. `project="z"` adds up along
    that axis, for a map. With a job the result is an Array. Otherwise it is a NumPy array, which
    has the masses' unit if `table` is true or the points are astropy's.
    """
    with Call("mesh", points, dict(options, cells=cells, scheme=scheme, weight=weight,
                                   project=project)) as call:
        call.as_astropy = bool(call.as_astropy)
        call.run("mesh")
        result = call.result()
    return result if result is None or call.job else result["mass"]


mesh = deposit


class Spectrum(NamedTuple):
    """What `power` returns. Bin n has the modes from n + 1/2 to n + 3/2 times 2 pi / L."""

    k: NDArray[np.float64]
    """The mean of each bin's modes."""
    power: NDArray[np.float64]
    """With the scheme's window divided out, and with the shot noise."""
    modes: NDArray[np.int64]
    shot_noise: float
    unit: Optional[str]
    """The points' unit of length. `k` has its inverse, and the power its cube."""
    quadrupole: Optional[NDArray[np.float64]]
    """Only in redshift space, as is `hexadecapole`."""
    hexadecapole: Optional[NDArray[np.float64]]


@takes_job_first
def power(points: Any, cells: int, *, reference: Any = None, scheme: str = "cic",
          interlace: bool = False, redshift_space: Optional[str] = None, weight: Any = None,
          **options: Any) -> Spectrum:
    """The power spectrum of the mass in a periodic box, or its cross spectrum with `reference`.

    `interlace` cancels the strongest aliases, with a second mesh. `redshift_space="z"` moves the
    points along that axis by their peculiar velocities. `weight=1` counts the points.
    """
    with Call("power", points, dict(options, cells=cells, reference=reference, scheme=scheme,
                                    interlace=interlace, redshift_space=redshift_space,
                                    weight=weight)) as call:
        figures = call.run(None)
    quadrupole, hexadecapole = (np.array(figures[name]) if redshift_space else None
                                for name in ("quadrupole", "hexadecapole"))
    return Spectrum(np.array(figures["k"]), np.array(figures["power"]), np.array(figures["modes"]),
                    figures["shot_noise"], figures["unit"] or None, quadrupole, hexadecapole)


@takes_job_first
def fft(values: Any, *, inverse: bool = False, real: bool = False, length: Optional[int] = None,
        output: Optional[str] = None, **options: Any) -> Any:
    """The Fourier transform of an Array of one to three axes, along all of them. Collective.

    It gives what NumPy's fftn gives; or ifftn, rfftn or irfftn, with `inverse` and `real`. For the
    last of these, `length` is that of the result's last axis, and by default is even. The result
    is the Array `output`, by default "fft" or "ifft", in double precision. Values that are in
    memory already are left to NumPy, and give a NumPy array.
    """
    if isinstance(values, Array):
        with Call("fft", values, dict(options, inverse=inverse, real=real, length=length,
                                      output=output)) as call:
            call.run("ifft" if inverse else "fft")
            return call.result()
    if output is not None or options.keys() - {"job"} or isinstance(values, (str, os.PathLike)):
        raise TypeError("only an Array of the store is transformed out of core: see `import_file`")
    if real and inverse:
        shape = np.shape(values)
        return np.fft.irfftn(values, (*shape[:-1], length or 2 * shape[-1] - 2), range(len(shape)))
    if length is not None:
        raise UsageError("a length is only for the inverse of a real transform")
    return (np.fft.rfftn if real else np.fft.ifftn if inverse else np.fft.fftn)(values)


@takes_job_first
def generate_lpt(*, side: int, box: float, redshift: float, power: Any, cosmology: Any,
                 order: int = 2, fixed: bool = False, paired: bool = False, seed: int = 1,
                 **options: Any) -> Any:
    """Initial conditions of side**3 particles in a box of that many Mpc/h, as `generate lpt`.

    `power` has k in h/Mpc, and the linear P(k) at z = 0 in (Mpc/h)**3. It is a file's name, or the
    pair (k, P) of arrays. `cosmology` is such as {"Om": 0.31, "h": 0.68}. The result can be given
    to `nbody`. An `output` in HDF5 is a GADGET snapshot.
    """
    _units.check_is_plain(box, "`box`")
    options |= {"side": side, "box": box, "redshift": redshift, "cosmology": cosmology,
                "order": order, "fixed": fixed, "paired": paired, "seed": seed}
    with Call("generate", "lpt", options) as call:
        if isinstance(power, (str, os.PathLike)):
            call.options["power"] = os.fspath(power)
        elif call.job is not None:
            call.options["power_rows"] = _rows_of(power).tolist()
        else:
            folder = call.enter_context(tempfile.TemporaryDirectory(prefix="epocharray-"))
            call.options["power"] = os.path.join(folder, "power.npy")
            np.save(call.options["power"], _rows_of(power))
        call.run("lpt")
        return call.result()


def _rows_of(power: Any) -> NDArray[np.float64]:
    if len(power) != 2 or np.ndim(power[0]) != 1 or np.shape(power[0]) != np.shape(power[1]):
        raise TypeError("`power` must be a file's name, or the pair (k, P) of equally long arrays")
    for column in power:
        _units.check_is_plain(column, "`power`")
    return np.column_stack(power).astype(np.float64)
