"""`nbody` takes its forces from a header, or asks. Its outputs record them, and no stale ones."""
import h5py
import numpy as np
import pytest
from astropy.table import Table, vstack
from numpy.testing import assert_allclose

CLUSTER = ("--workers", 1, "--cache", "16MiB", "--threads", 1)
GAP = 0.05
GADGET = dict(Config={"PERIODIC": b""}, Parameters={
    "ComovingIntegrationOn": 0, "GravityConstantInternal": 1.0, "SofteningClassOfPartType1": 0,
    "SofteningClassOfPartType2": 0, "SofteningComovingClass0": 0.1, "SofteningMaxPhysClass0": 0.1})
GIZMO = {"ComovingIntegrationOn": 0, "UnitLength_In_CGS": 1.0, "UnitMass_In_CGS": 1.0,
         "UnitVelocity_In_CGS": 1.0,
         "Fixed_ForceSoftening_Keplerian_Kernel_Extent": [0.28] * 6, "Kernel_Function_ID": 3}
SWIFTS_LENGTH = "Maximal physical DM softening length (Plummer equivalent) [internal units]"
SWIFT = dict(Units={"Unit length in cgs (U_L)": [1.0], "Unit mass in cgs (U_M)": [1.0],
                    "Unit time in cgs (U_t)": [1.0]},
             GravityScheme={SWIFTS_LENGTH: [0.1], "Softening style": np.bytes_("Wendland-C2")})


def spline(length):
    """The pull of a unit mass at GAP, which is less than half of the kernel's reach."""
    reach = 2.8 * length
    u = GAP / reach
    return GAP / reach**3 * (32 / 3 - 38.4 * u**2 + 32 * u**3)


def plummer(length):
    return GAP / (GAP**2 + length**2)**1.5


def pair(y=0):
    return np.array([[50, 10 + y, 50], [50 + GAP, 10 + y, 50]])


@pytest.fixture
def run(start):
    return lambda *arguments: start("nbody", *arguments, *CLUSTER).succeeds()


@pytest.fixture
def refusal(start):
    def refusal(*arguments):
        command = start("nbody", *arguments, "--steps", 0, *CLUSTER)
        assert command.wait() == 2
        return command.stderr
    return refusal


@pytest.fixture
def pulls(run, folder):
    """On the first body of each pair."""
    def pulls(*arguments):
        run(*arguments, "--steps", 0, "--forces", "-o", "forces.npy")
        return np.load(folder / "forces.npy")["acceleration"][::2, 0]
    return pulls


@pytest.fixture
def snapshot(folder):
    """Writes a pair of unit masses of each kind, far from the other pairs."""
    def snapshot(kinds=(1,), types=6, header=(), datasets=(), **groups):
        more = dict(datasets, Velocities=np.zeros((2, 3)), Masses=[1.0, 1])
        with h5py.File(folder / "snap.hdf5", "w") as file:
            for kind in kinds:
                for name, values in dict(more, Coordinates=pair(30 * kind)).items():
                    file[f"PartType{kind}/{name}"] = values
            counts = [2 * (kind in kinds) for kind in range(types)]
            file.create_group("Header").attrs.update(header, NumPart_ThisFile=counts,
                                                     NumPart_Total=counts, Time=0.0,
                                                     MassTable=[0.0] * types, NumFilesPerSnapshot=1,
                                                     BoxSize=100.0)
            for name, attributes in groups.items():
                file.create_group(name).attrs.update(attributes)
        return "snap.hdf5"
    return snapshot


@pytest.mark.parametrize("output, kernel", [("out.h5", spline), ("out.npy", plummer),
                                            ("out.fits", spline), ("out.csv", plummer)])
def test_a_run_goes_on_from_an_output_with_its_forces(run, pulls, folder, output, kernel):
    np.save(folder / "in.npy", pair())
    run("in.npy", "--softening", 0.1, "--kernel", kernel.__name__, "--G", 2, "--accuracy", 1e-4,
        "--step-accuracy", 0.01, "--until", 1e-9, "-o", output)
    said = run(output, "--until", 2e-9, "-o", "later.npy").stdout
    assert f"{kernel.__name__} softening, from the header: 0.1" in said
    assert "--accuracy 0.0001 and --step-accuracy 0.01, from the header" in said
    assert_allclose(pulls("later.npy"), 2 * kernel(0.1), rtol=1e-4)
    assert_allclose(pulls(output, "--softening", 0.2), 2 * kernel(0.2), rtol=1e-4)
    assert_allclose(pulls(output, "--softening", 0), 2 / GAP**2, rtol=1e-4)


def test_a_recorded_softening_follows_the_unit_of_the_positions(run, pulls, folder):
    Table([pair()], names=["position"], units=["kpc"]).write(folder / "in.fits")
    run("in.fits", "--G", 1, "--softening", 100, "--length-unit", "pc", "--steps", 0, "-o",
        "out.fits")
    table = Table.read(folder / "out.fits")
    table["position"] = table["position"].to("pc")
    table.write(folder / "in_pc.fits")
    assert_allclose(pulls("in_pc.fits", "--G", 1), plummer(0.1) / 1e6, rtol=1e-3)


def test_joined_outputs_with_other_softenings_get_none_of_them(run, refusal, pulls, folder):
    for index, length in enumerate([0.1, 0.2, 0.1]):
        np.save(folder / "in.npy", pair(1000 * index))
        run("in.npy", "--softening", length, "--dt", 1e-9, "--accuracy", 10**-(2 + index), "-o",
            f"out{index}.fits")
    vstack([Table.read(folder / f"out{index}.fits") for index in (0, 1)],
           metadata_conflicts="silent").write(folder / "both.fits")
    for name in "out?.fits", "both.fits":
        assert "softening (0.1, 0.2, " in refusal(name)
    assert_allclose(pulls("out?.fits", "--softening", 0.3), [plummer(0.3)] * 3, rtol=1e-3)
    assert_allclose(pulls("out[02].fits"), [plummer(0.1)] * 2, rtol=1e-3)


@pytest.mark.parametrize("options, expected", [
    ((), [spline(0.1)] * 2), (("--kernel", "plummer"), [plummer(0.1)] * 2),
                                               (("--softening", 0), [GAP**-2] * 2),
    (("--softening", "0.2,0.3", "--G", 3), [3 * plummer(0.2), 3 * plummer(0.3)])])
def test_a_snapshot_keeps_no_softening_or_g_that_the_run_did_not_use(run, pulls, snapshot, folder,
                                                                     options, expected):
    run(snapshot((1, 2), **GADGET), *options, "--dt", 1e-9, "-o", "out.hdf5")
    assert_allclose(pulls("out.hdf5"), expected, rtol=2e-3)
    assert_allclose(pulls("out.hdf5:PartType2"), expected[1], rtol=2e-3)
    with h5py.File(folder / "out.hdf5") as file:
        parameters = file["Parameters"].attrs
        assert parameters.get("SofteningComovingClass0") == (None if options else 0.1)
        assert parameters["GravityConstantInternal"] == (3 if "--G" in options else 1)


def test_the_record_does_not_overrule_an_edited_header(run, pulls, snapshot, folder):
    with h5py.File(folder / snapshot(**GADGET), "r+") as file:
        del file["PartType1/Masses"]
        file["Header"].attrs["MassTable"] = [0, 1.0, 0, 0, 0, 0]
    run("snap.hdf5", "--softening", 0.2, "--kernel", "spline", "--dt", 1e-9, "-o", "out.hdf5")
    with h5py.File(folder / "out.hdf5", "r+") as file:
        file["Header"].attrs["MassTable"] *= 3
    assert_allclose(pulls("out.hdf5"), 3 * spline(0.2), rtol=1e-3)
    with h5py.File(folder / "out.hdf5", "r+") as file:
        file["Parameters"].attrs.update(SofteningClassOfPartType1=0, SofteningComovingClass0=0.3)
    assert_allclose(pulls("out.hdf5"), 3 * spline(0.3), rtol=1e-3)


def test_another_codes_softenings_are_kept_under_another_name(run, pulls, snapshot, folder):
    name = snapshot((2,), **SWIFT, datasets={"Softenings": [1.0, 2]})
    run(name, "--G", 1, "--softening", 0.2, "--dt", 1e-9, "--keep", "Softenings", "-o", "out.hdf5")
    with h5py.File(folder / "out.hdf5") as file:
        assert "Softenings" not in file["PartType2"]
        assert list(file["PartType2/input_Softenings"]) == [1, 2]
    assert_allclose(pulls("out.hdf5"), plummer(0.2), rtol=2e-3)


@pytest.mark.parametrize("spelling", ["Inits", "Units"])
def test_gizmos_softening_and_g_are_read(pulls, snapshot, spelling):
    name = snapshot(header=GIZMO | {"Gravitational_Constant_In_Code_" + spelling: 2.0})
    assert_allclose(pulls(name, "--open"), 2 * spline(0.1), rtol=1e-3)


@pytest.mark.parametrize("kind, layout", [
    (2, dict(SWIFT, datasets={"Softenings": [1.0, 1]})),
    (1, dict(header=GIZMO | {"Kernel_Function_ID": 5})),
    (1, dict(header=GIZMO, datasets={"AGS-Softening": [1.0, 2]})),
    (1, dict(header=GIZMO | {"ComovingIntegrationOn": 1})),
    (0, dict(header=GIZMO)),
    (2, GADGET | dict(Config={"INDIVIDUAL_GRAVITY_SOFTENING": 4.0})),
    (3, GADGET),
    (1, dict(Parameters={"dSoft": 0.1}))])
def test_a_softening_that_cannot_be_reproduced_is_asked_for(run, refusal, pulls, snapshot, folder,
                                                            kind, layout):
    name = snapshot((kind,), **layout)
    assert f"the softening of PartType{kind} does not follow" in refusal(name, "--G", 1, "--open")
    run(name, "--G", 1, "--open", "--softening", 0.2, "--dt", 1e-9, "-o", "out.hdf5")
    assert_allclose(pulls("out.hdf5"), plummer(0.2), rtol=1e-3)
    with h5py.File(folder / "out.hdf5") as file:
        assert not {"Softenings", "AGS-Softening"} & set(file[f"PartType{kind}"])


def test_a_run_that_has_begun_is_not_asked_again(run, refusal, pulls, snapshot):
    """Version 0.1 did not ask, and its runs must resume as they were."""
    command = (snapshot(**SWIFT), "--G", 1, "--dt", 1e-9, "--dir", "store")
    run(*command, "--kernel", "spline")
    run(*command, "--steps", 2, "--resume", "-o", "out.hdf5")
    assert_allclose(pulls("out.hdf5"), spline(0.1), rtol=1e-3)
    for option in "--start-over", "--resume":
        assert "--kernel spline" in refusal(*command, option)


def test_a_kind_that_is_added_to_an_output_is_not_left_unsoftened(run, refusal, snapshot, folder):
    run(snapshot(**GADGET), "--softening", 0.2, "--dt", 1e-9, "-o", "out.hdf5")
    with h5py.File(folder / "out.hdf5", "a") as file:
        file["PartType2"] = file["PartType1"]
        for name in "NumPart_Total", "NumPart_ThisFile":
            file["Header"].attrs[name] = [0, 2, 2, 0, 0, 0]
    assert "the softening of PartType2 does not follow" in refusal("out.hdf5")


def test_another_kinds_individual_softening_does_not_matter(pulls, snapshot):
    assert_allclose(pulls(snapshot(**GADGET | dict(Config={"INDIVIDUAL_GRAVITY_SOFTENING": 32.0}))),
                    spline(0.1), rtol=1e-3)


def test_a_kernel_that_nbody_lacks_is_not_replaced_unasked(run, refusal, pulls, snapshot):
    name = snapshot(**SWIFT)
    assert "Wendland-C2" in refusal(name, "--G", 1)
    run(name, "--G", 1, "--kernel", "spline", "--dt", 1e-9, "-o", "out.hdf5")
    assert_allclose(pulls("out.hdf5"), spline(0.1), rtol=1e-3)


def test_a_g_under_an_unknown_name_is_asked_for(run, refusal, pulls, snapshot):
    name = snapshot(header=GIZMO | {"GravitationalConstant": 2.0})
    assert "Header/GravitationalConstant" in refusal(name)
    run(name, "--G", 2, "--dt", 1e-9, "-o", "out.hdf5")
    assert_allclose(pulls("out.hdf5"), 2 * spline(0.1), rtol=1e-3)


@pytest.mark.parametrize("config, space, expected", [
    ({"PERIODIC": b"", "LONG_X_BITS": 1.0}, ("--open",), []),
    ({"GRAVITY_NOT_PERIODIC": b""}, ("--box", 200), ["PERIODIC"])])
def test_a_snapshots_options_tell_of_the_space_that_was_used(run, snapshot, folder, config, space,
                                                             expected):
    run(snapshot(**GADGET | dict(Config=config)), *space, "--dt", 1e-9, "-o", "out.hdf5")
    with h5py.File(folder / "out.hdf5") as file:
        assert list(file["Config"].attrs) == expected
    assert ("periodic box of 200 x 200" in run("out.hdf5", "--steps", 0).stdout) == bool(expected)


def test_a_run_says_so_if_an_output_has_lost_its_record(run, folder):
    np.save(folder / "in.npy", pair())
    run("in.npy", "--softening", 0.1, "--dt", 1e-9, "-o", "out.npy")
    assert "no softening" not in run("out.npy", "--steps", 0).stdout
    np.save(folder / "saved.npy", np.load(folder / "out.npy"))
    assert "no softening" in run("saved.npy", "--steps", 0).stdout


def test_the_headers_lists_keep_their_length(run, snapshot, folder):
    """GADGET-4 reads no others."""
    run(snapshot(types=2, **GADGET), "--dt", 1e-9, "-o", "out.hdf5")
    with h5py.File(folder / "out.hdf5") as file:
        assert [len(file["Header"].attrs[name]) for name in ("NumPart_ThisFile", "NumPart_Total",
                                                             "MassTable")] == [2] * 3
