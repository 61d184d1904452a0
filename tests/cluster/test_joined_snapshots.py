"""Whole snapshots that a wildcard joins: each keeps its own kinds, masses and softening."""

import h5py
import numpy as np
import pytest

SMALL = ("--workers", 1, "--threads", 1, "--cache", "16MiB")
RUN = ("--G", 1, "--dt", 0.001, "--steps", 1, "-o", "out.hdf5", *SMALL)
ROWS = 5


def write_galaxies(folder, *masses_by_type, softening=()):
    for number, masses in enumerate(masses_by_type):
        random = np.random.default_rng(number)
        counts = [ROWS * (kind in masses) for kind in range(max(masses) + 1)]
        with h5py.File(folder / f"galaxy_{number}.hdf5", "w") as file:
            for kind in masses:
                file[f"PartType{kind}/Coordinates"] = random.random((ROWS, 3))
                file[f"PartType{kind}/Velocities"] = np.zeros((ROWS, 3))
            file.create_group("Header").attrs.update(
                MassTable=[masses.get(kind, 0.0) for kind in range(len(counts))],
                NumPart_ThisFile=counts,
                NumPart_Total=counts,
                NumFilesPerSnapshot=1,
            )
            if softening:
                file.create_group("Parameters").attrs["SofteningHalo"] = softening[number]


def masses_in_output(folder):
    with h5py.File(folder / "out.hdf5") as file:
        return {
            kind: list(group.get("Masses", [common] * len(group["Coordinates"])))
            for kind, common in enumerate(file["Header"].attrs["MassTable"])
            if (group := file.get(f"PartType{kind}"))
        }


@pytest.mark.parametrize(
    "galaxies",
    [
        ({1: 1.0}, {1: 5.0}),
        ({1: 1.0}, {1: 5.0}, {1: 1.0}),
        ({1: 1.0}, {1: 1.0, 2: 3.0}),
        ({4: 2.0}, {0: 7.0, 1: 1.0}, {1: 3.0, 4: 2.0}),
    ],
)
def test_every_particle_keeps_its_kind_and_mass(start, folder, galaxies):
    write_galaxies(folder, *galaxies)
    start("nbody", "galaxy_*.hdf5:all", "--softening", 0.1, *RUN).succeeds()
    assert masses_in_output(folder) == {
        kind: [masses[kind] for masses in galaxies if kind in masses for _ in range(ROWS)]
        for kind in set().union(*galaxies)
    }


def test_gas_is_left_out_although_the_first_file_has_nothing_else(start, folder):
    write_galaxies(folder, {0: 1.0}, {1: 2.0})
    start("nbody", "galaxy_*.hdf5", "--partial-matter", "--softening", 0.1, *RUN).succeeds()
    assert masses_in_output(folder) == {1: [2.0] * ROWS}


def test_files_that_differ_in_their_softening_need_the_option(start, folder):
    write_galaxies(folder, {1: 1.0}, {1: 1.0}, softening=(0.1, 0.5))
    command = start("nbody", "galaxy_*.hdf5", *RUN)
    assert command.wait() == 2
    assert "the joined files differ in it. Give --softening" in command.cause
    start("nbody", "galaxy_*.hdf5", "--softening", 0.2, "--kernel", "spline", *RUN).succeeds()
    write_galaxies(folder, {1: 1.0}, {1: 1.0}, softening=(0.1, 0.1))
    start("nbody", "galaxy_*.hdf5", *RUN).succeeds()
