"""`epocharray checkpoint`, and all that reads a checkpoint or a stopped store without a job."""
import os
import pickle
import shutil
import signal
import subprocess
import sys

import dask.array
import h5py
import numpy as np
import pytest
from numpy.testing import assert_array_equal

from harness import BUILD, EPOCHARRAY, ROOT, children, wait_until
from test_store_files import fingerprint, rot

sys.path.insert(0, str(BUILD / "python"))
ea = pytest.importorskip("epocharray")

ENVIRONMENT = {"PYTHONPATH": str(BUILD / "python"), "OPENBLAS_NUM_THREADS": "1"}
RANDOM = np.random.default_rng(1)
ARRAYS = {
    "x": RANDOM.standard_normal((200_000, 3)),  # Its rows leave a gap at each block's end.
    "wide": np.arange(60 * 3000).reshape(60, 30, 100),  # It compresses, and a row spans blocks.
    "stars": np.rec.fromarrays([np.arange(9000), RANDOM.random(9000)], names="id,mass"),
    "empty": np.zeros(0),
}
FILL = """
import sys, numpy as np, epocharray as ea
job = ea.join()
given = np.load(sys.argv[1])
def fill(phase):
    job.array("unwritten", (10**9,), "u8")
    for name, values in given.items():
        array = job.array(name, values.shape, values.dtype)
        for rows in phase.share(array):
            array[rows] = values[rows]
    phase.attrs["time"] = [1.5]
job.phase("fill", fill)
"""
CHANGE = """
import sys, time, epocharray as ea
job = ea.join()
x = job["x"]
job.phase("change", lambda phase: job.rank == 0 and x.__setitem__(slice(int(sys.argv[1])), 7.0))
job.phase("again", lambda phase: job.rank == 0 and x.__setitem__(slice(int(sys.argv[1])), 8.0))
print("changed", flush=True)
time.sleep(int(sys.argv[2]))
"""


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    path = tmp_path_factory.mktemp("readers")
    np.savez(path / "given.npz", **ARRAYS)
    shape = "--workers 3 --machines 3 --cache 4MiB --block-size 4KiB".split()
    for words in (["run", "--dir", "store", *shape, "--", sys.executable, "-c", FILL, "given.npz"],
                  ["checkpoint", "saved", "--dir", "store"]):
        subprocess.run([EPOCHARRAY, *words], cwd=path, env=os.environ | ENVIRONMENT, check=True)
    yield path
    shutil.rmtree(path)


@pytest.fixture
def copy(original, folder):
    for name in "store", "saved":
        shutil.copytree(original / name, folder / name)
    return folder


@pytest.fixture
def change(start):
    def run(rows, store="store", sleep_s=0):
        return start("run", "--dir", store, "--cache", "4MiB", "--", sys.executable, "-c", CHANGE,
                     rows, sleep_s, env=ENVIRONMENT)
    return run


def in_own_mounts(script):
    if subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode != 0:
        pytest.skip("mounting needs root")
    return ["unshare", "--mount", "sh", "-c", script, "sh"]


def refusal(command):
    assert command.wait() != 0
    return command.cause


@pytest.mark.parametrize("source", ["store", "saved"])
def test_arrays_slice_as_those_of_h5py_do_and_looking_changes_nothing(original, folder, source):
    keys = {
        "x": [np.s_[:], (), ..., -1, np.s_[169:172], np.s_[5:90_000:7, 1], np.s_[::999, :2],
              np.s_[..., 2], [3, 170, 199_999], np.s_[4:4], np.s_[:9, [0, 2]],
              np.s_[ARRAYS["x"][:, 0] > 3, :]],
        "wide": [np.s_[:], 59, np.s_[2:50:3, 7, 10:], np.s_[[1, 40], :, 99], np.s_[1, 2, 3]],
        "stars": [np.s_[:], "mass", np.s_["id", 10:20], 8999],
        "empty": [np.s_[:]],
    }
    before = fingerprint(original)
    with ea.open(original / source) as store, h5py.File(folder / "same.h5", "w") as file:
        assert set(store) == {*ARRAYS, "unwritten"} and store.attrs["time"] == [1.5]
        for name, values in ARRAYS.items():
            ours, theirs = store[name], file.create_dataset(name, data=values)
            assert (ours.shape, ours.dtype) == (theirs.shape, theirs.dtype)
            for key in keys[name]:
                assert_array_equal(ours[key], theirs[key], strict=True)
        assert_array_equal(store["unwritten"][-70_000:], np.zeros(70_000))
        with pytest.raises(TypeError):
            ours[0] = 1
        with pytest.raises(KeyError):
            store["y"]
        x = store["x"]
    with pytest.raises(ea.UsageError, match="closed"):
        x[0]
    assert fingerprint(original) == before


@pytest.mark.parametrize("source", ["store", "saved"])
def test_processes_of_dask_read_a_pickled_array(original, source, monkeypatch):
    monkeypatch.chdir(original)
    x = ea.open(source)["x"]
    monkeypatch.chdir("/")
    assert len(pickle.dumps(x)) < 1000
    lazy = dask.array.from_array(x, chunks=(30_000, 3))
    assert lazy.name == dask.array.from_array(pickle.loads(pickle.dumps(x)), (30_000, 3)).name
    assert_array_equal((2 * lazy).compute(scheduler="processes", num_workers=2), 2 * ARRAYS["x"])


def test_xarray_wraps_an_array(original):
    xarray = pytest.importorskip("xarray", reason="the run on current libraries has it")
    x = ea.open(original / "saved")["x"]
    for data in x, dask.array.from_array(x):
        labelled = xarray.DataArray(data, dims=("row", "axis"), coords={"axis": list("xyz")})
        assert_array_equal(labelled.sel(axis="y")[::3], ARRAYS["x"][::3, 1])


def test_commands_read_a_checkpoint_on_a_read_only_mount_beside_the_job(copy, start, change):
    wrapper = in_own_mounts('mount --bind -o ro saved saved && exec "$@"')
    change(10, sleep_s=600).wait_for_output("changed")
    with pytest.raises(ea.UsageError, match="in use by a job"):
        ea.open(copy / "store")
    listing, findings, *exports = [
        start(*words.split(), "--dir", "saved", wrapper=wrapper)
        for words in ("ls --json", "verify --json", "export wide wide.npy",
                      "export stars stars.csv --columns mass")]
    assert {one["name"] for one in listing.succeeds().result()["arrays"]} == {*ARRAYS, "unwritten"}
    assert findings.succeeds().result()["block_copies_read"] > 1500
    assert all(export.succeeds() for export in exports)
    assert_array_equal(np.load(copy / "wide.npy"), ARRAYS["wide"])
    assert_array_equal(np.loadtxt(copy / "stars.csv", skiprows=1), ARRAYS["stars"]["mass"])


def test_an_export_is_one_process_and_clears_up_when_it_is_stopped(copy, start):
    (copy / "tmp").mkdir()
    export = start("export", "unwritten", "long.csv", "--dir", "saved", "--threads", 1,
                   env={"TMPDIR": str(copy / "tmp")})
    wait_until(lambda: list(copy.glob("*long.csv*")), "the export to begin")
    assert not children(export.process.pid)
    export.process.terminate()
    assert export.wait() == -signal.SIGTERM
    assert not list((copy / "tmp").iterdir()) and not (copy / "long.csv").exists()


def test_a_later_checkpoint_writes_what_changed_and_the_earlier_stays(copy, start, change):
    first = ea.open(copy / "saved").epoch
    change(10).succeeds()
    start("checkpoint", "saved", "--dir", "store").succeeds()
    old, new = (sum(file.stat().st_size for file in copy.glob(f"saved/data-00000{sequence}-*"))
                for sequence in (1, 2))
    assert 0 < new < 0.03 * old
    assert_array_equal(ea.open(copy / "saved")["x"], [*[[8] * 3] * 10, *ARRAYS["x"][10:]])
    assert_array_equal(ea.open(copy / "saved", first)["x"], ARRAYS["x"])
    listing = start("ls", "--json", "--dir", f"saved@{first}").succeeds().result()
    assert listing["epoch"] == first
    last = ea.open(copy / "store").epoch
    assert [one["epoch"] for one in listing["checkpoints"]] == [first, last]
    assert f"@EPOCH: {first}, " in refusal(start("export", "x", "x.npy", "--dir", "saved@999"))
    with pytest.raises(ea.UsageError, match="Only checkpoints keep others"):
        ea.open(copy / "store", first)


def test_an_open_store_keeps_no_job_out_and_never_gives_its_bytes(copy, change):
    x = ea.open(copy / "store")["x"]
    change(200_000).succeeds()
    refused = 0
    for rows in x.blocks():
        try:
            assert_array_equal(x[rows], ARRAYS["x"][rows])
        except ea.DataUnavailable as error:
            refused += "open it again" in str(error)
    assert refused > 0
    unpickled = pickle.loads(pickle.dumps(x))
    with pytest.raises(ea.DataUnavailable, match="no longer"):
        unpickled[0]


def test_a_store_is_read_without_one_machine_but_not_without_two(copy):
    shutil.rmtree(copy / "store/machine-0")
    assert_array_equal(ea.open(copy / "store")["x"], ARRAYS["x"])
    with pytest.raises(ea.UsageError, match="not the --dir of a store on one host"):
        ea.open(copy / "store/machine-1")
    shutil.rmtree(copy / "store/machine-1")
    with pytest.raises(ea.DataUnavailable):
        ea.open(copy / "store")


def test_a_machine_that_is_behind_the_ledger_does_not_pass_for_the_store(original, copy, change):
    change(1).succeeds()
    for machine in copy.glob("store/machine-*"):
        shutil.rmtree(machine)
    for machine in "store/machine-1", "store/machine-2":
        shutil.copytree(original / machine, copy / machine)
    with pytest.raises(ea.DataUnavailable, match="has the store's last commit"):
        ea.open(copy / "store")


def test_a_command_that_starts_no_job_refuses_from_and_checkpoint(copy, start):
    export = ["export", "x", "x.npy", "--dir", "saved"]
    for words in export, ["verify", "--dir", "saved"], ["verify", "--dir", "store"]:
        assert "give --dir other@1" in refusal(start(*words, "--from", "other@1"))
        assert "leave out --checkpoint" in refusal(start(*words, "--checkpoint", "other"))
    assert not (copy / "x.npy").exists()


def test_other_histories_are_kept_out_of_a_folder_and_out_of_a_pickle(copy, start, change):
    for twin in "twin", "behind":
        shutil.copytree(copy / "store", copy / twin)
    for job in [change(1), change(2, "twin"),
                start("generate", "uniform", "-n", 9, "--array", "x", "--dir", "other")]:
        job.succeeds()
    start("checkpoint", "saved", "--dir", "store").succeeds()
    before = fingerprint(copy / "saved")
    for store, why in ("twin", "another way"), ("behind", "is later"), ("other", "another store"):
        assert why in refusal(start("checkpoint", "saved", "--dir", store))
    assert fingerprint(copy / "saved") == before

    pickled = pickle.dumps(ea.open(copy / "saved")["x"])
    shutil.rmtree(copy / "saved")
    start("checkpoint", "saved", "--dir", "twin").succeeds()
    with pytest.raises(ea.DataUnavailable, match="another epoch"):
        pickle.loads(pickled)[0]


@pytest.mark.parametrize("harm", [lambda file, other: rot(file, 5000),
                                  lambda file, other: os.truncate(file, 5000),
                                  lambda file, other: shutil.copy(other, file),
                                  lambda file, other: file.unlink()],
                         ids=["rotten", "short", "swapped", "missing"])
def test_damage_is_named_and_the_next_checkpoint_does_not_inherit_it(copy, start, harm):
    file, other, *_ = sorted(copy.glob("saved/data-*"))
    x = ea.open(copy / "saved")["x"]
    harm(file, other)
    assert (start("ls", "--dir", "saved").wait() == 0) == file.exists()
    verify = start("verify", "--json", "--dir", "saved")
    assert verify.wait() == 1 and file.name in verify.result()["problems"][0]
    lost, = verify.result()["lost"]
    for rows in np.s_[:lost["begin"]], np.s_[lost["end"]:]:
        assert_array_equal(x[rows], ARRAYS["x"][rows])
    with pytest.raises(ea.DataUnavailable, match=file.name):
        x[lost["end"] - 1]
    assert file.name in refusal(start("export", "x", "x.npy", "--dir", "saved"))
    assert not (copy / "x.npy").exists()
    start("checkpoint", "saved", "--dir", "store").succeeds()
    start("export", "x", "x.npy", "--dir", "saved").succeeds()
    output, = copy.glob("x.npy*")
    assert_array_equal(np.load(output), ARRAYS["x"])


def test_a_checkpoint_that_was_never_finished_is_none(copy, start):
    (copy / "saved/checkpoint-000001").unlink()
    assert "there is no checkpoint in saved" in refusal(start("verify", "--dir", "saved"))
    left = set(copy.glob("saved/*"))
    start("checkpoint", "saved", "--dir", "store").succeeds()
    assert not left & set(copy.glob("saved/*"))


def test_a_damaged_last_manifest_does_not_block_the_next(copy, start):
    os.truncate(copy / "saved/checkpoint-000001", 40)
    left = set(copy.glob("saved/*"))
    start("checkpoint", "saved", "--dir", "store").succeeds()
    assert left < set(copy.glob("saved/*"))
    assert_array_equal(ea.open(copy / "saved")["x"], ARRAYS["x"])


def test_a_folder_that_is_gone_or_empty_is_called_so(folder, start):
    assert "no such folder" in refusal(start("ls", "--dir", "gone"))
    (folder / "gone").mkdir()
    assert "it is empty" in refusal(start("verify", "--dir", "gone"))


def test_a_full_folder_is_left_as_it_was(copy, start):
    script = 'mkdir small && mount -t tmpfs -o size=1m,mode=755 none small && ! "$@" && ls small'
    full = start("checkpoint", "small", "--dir", "store", wrapper=in_own_mounts(script)).succeeds()
    assert "No space left" in full.cause and full.stdout == ""


def test_the_sample_of_format_1_is_still_read():
    store = ea.open(ROOT / "tests/python/checkpoint_format_1")
    assert_array_equal(store["counts"], np.arange(20_000) % 7)
    assert_array_equal(store["noise"], (np.arange(1, 513, dtype="u8") * np.uint64(3**39)) ** 3)
    assert store.attrs["time"] == [1.5]


def test_a_lack_of_descriptors_is_not_called_damage(start):
    start("generate", "uniform", "-n", 300_000, "--array", "x", "--workers", 16, "--cache", "4MiB",
          "--threads", 1, "--block-size", "4KiB", "--dir", "many",
          "--checkpoint", "saved").succeeds()
    start("verify", "--dir", "saved", wrapper=["prlimit", "--nofile=12:1024"]).succeeds()
    refused = start("verify", "--dir", "saved", wrapper=["prlimit", "--nofile=12"])
    assert refused.wait() == 2 and "ulimit" in refused.cause and "sound copy" not in refused.stdout
