"""What a replay makes of outputs that were begun or finished before it."""
import os
import shutil
import signal
import sys

import h5py
import numpy as np
import pytest

from harness import BUILD
from test_same_inputs import abandoning
from test_snapshots import particles, write_gadget
from test_stale_output import CLUSTER, HOLDING, Hold

SEARCHES = """
import time
import epocharray as ea

job = ea.join()
ea.knn(job, "in*.npy", k=1, output="{output}", quiet=True)
job.phase("later", lambda phase: None)
print("searched", flush=True)
while True:
    job.phase("more work", lambda phase: time.sleep(0.1))
"""


@pytest.fixture
def search(start, folder):
    for part in range(2):
        np.save(folder / f"in{part}.npy", np.random.default_rng(part).random((300, 3)))

    def run(output, *options):
        return start("run", "--workers", 2, "--machines", 2, "--cache", "16MiB", "--threads", 1, "--dir", "store", *options,
                     "--", "/usr/bin/python3", "-c", SEARCHES.format(output=output), env={"PYTHONPATH": str(BUILD / "python")})
    return run


@pytest.mark.parametrize("output, moved, refusal", [
    ("out.npy", "archived.npy", "it is gone: put it back"),
    ("in_knn.npy", "in_knn2.npy", "now matches in_knn2.npy too")],
    ids=["moved away", "within the wildcard"])
def test_a_finished_output_does_not_stop_a_replacement(search, folder, output, moved, refusal):
    """Only a new job looks at it, also after one that was killed."""
    job = search(output, "--resume")
    job.wait_for_output("searched", 2)
    (folder / output).rename(folder / moved)
    job.signal_machine("machine-1", signal.SIGKILL)
    job.wait_for_output("searched", 3)
    job.kill()
    refused = search(output, "--resume")
    assert refused.wait(120) != 0 and refusal in refused.cause


@pytest.mark.parametrize("name", ["out.npy", "out.csv"])
def test_an_output_that_was_begun_with_other_columns_is_written_anew(make_store, folder, name):
    store = make_store(workers=1, machines=1)
    program, is_csv = "Driven.WritesAnOutputThatWasBegunWithOtherColumns", int(name == "out.csv")
    stopped = store.run(program, csv=is_csv)
    assert stopped.wait() != 0 and list(folder.glob(name + ".partial*"))
    store.passes(program, "--resume", csv=is_csv)
    rows = np.genfromtxt(folder / name, "u8", delimiter=",", names=True) if is_csv else np.load(folder / name)
    assert rows.tolist() == [(1, 2), (3, 4)] and not list(folder.glob("*.partial*"))


def test_an_array_that_was_begun_with_other_columns_is_written_anew(make_store, start, folder):
    store = make_store(workers=1, machines=1)
    program = "Driven.WritesAnArrayThatWasBegunWithOtherColumns"
    for options in (), ("--resume",):
        stopped = store.run(program, *options)
        assert stopped.wait() != 0 and "it is stopped" in stopped.stdout + stopped.stderr
    store.passes(program, "--resume")
    start("export", "out", "out.npy", "--dir", "store").succeeds()
    assert np.load(folder / "out.npy").tolist() == [(1, 2), (3, 4)]


@pytest.mark.parametrize("missing", [0, 1])
def test_text_has_the_size_that_an_older_version_measured_or_is_refused(make_store, folder, missing):
    store = make_store(workers=1, machines=1)
    older = '# epocharray: {"G_units":["pc","",""],"bare":["a"]}\na\n7\n7\n'
    program, size = "Driven.WritesTextThatAnOlderVersionHasMeasured", len(older) - missing
    assert store.run(program, bytes=size).wait() != 0
    resumed = store.run(program, "--resume", bytes=size)
    if missing:
        assert resumed.wait() != 0 and "the version that began it" in resumed.stdout + resumed.stderr
        assert not (folder / "out.csv").exists()
    else:
        assert resumed.wait() == 0 and (folder / "out.csv").read_text() == older


@pytest.mark.parametrize("older_radius", [0, 1, 3], ids=["none", "fewer", "more"])
def test_a_match_that_an_older_version_counted_otherwise_says_what_to_do(make_store, older_radius):
    store = make_store(workers=1, machines=1)
    program = "Driven.FindsMatchesThatAnOlderVersionHasCounted"
    assert store.run(program, older_radius=older_radius).wait() != 0
    resumed = store.run(program, "--resume", older_radius=older_radius)
    assert resumed.wait() != 0 and "other pairs than this run has counted" in resumed.stdout + resumed.stderr
    assert store.run(program, "--start-over", older_radius=older_radius).wait() == 0


@pytest.mark.parametrize("command, name", [
    (("knn", "x", "-k", 1, "-o", "out.csv"), "out.csv"),
    (("knn", "x", "-k", 1, "-o", "out.h5"), "out.h5"),
    (("knn", "x", "-k", 3, "-o", "out.fits"), "out.fits"),
    (("fof", "x", "--link", 0.1, "-o", "out.h5"), "out.h5"),
    (("fof", "x", "--link", 0.1, "-o", "out.npy"), "out.groups.npy"), (("nbody", "x", "--steps", 0, "-o", "out.npy"), "out.npy")],
    ids=["csv", "hdf5", "fits", "two tables", "two files", "nbody"])
def test_a_resumed_command_claims_only_the_output_that_it_wrote(start, folder, command, name):
    options = "--dir", "store", "--workers", 1, "--threads", 1, "--cache", "16MiB"
    start("generate", "uniform", "-n", 300, "--array", "x", *options).succeeds()
    start(*command, *options).succeeds()
    output, copy = folder / name, folder / "copy"
    shutil.copy2(output, copy)
    for offset in 20, output.stat().st_size - 1:
        flip_a_bit(output, offset)
        refused = start(*command, *options, "--resume")
        assert refused.wait() == 2 and "has other contents" in refused.cause
        assert "wrote the" not in refused.stdout
        shutil.copyfile(copy, output)
    start(*command, *options, "--resume").succeeds()


def flip_a_bit(path, offset):
    """The file keeps its size and its time."""
    before = path.stat()
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0x80]), offset)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def test_a_resume_checks_a_replaceable_output_that_had_just_got_its_name(make_store, folder):
    store = make_store(workers=1, machines=1)
    program = "Driven.StopsOnceAReplaceableOutputIsNamed"
    assert store.run(program).wait() != 0
    flip_a_bit(folder / "out.npy", (folder / "out.npy").stat().st_size - 1)
    refused = store.run(program, "--resume")
    assert refused.wait() != 0 and "has other contents" in refused.stdout + refused.stderr
    flip_a_bit(folder / "out.npy", (folder / "out.npy").stat().st_size - 1)
    store.passes(program, "--resume")


def test_a_resume_checks_a_snapshot_of_several_kinds(start, folder):
    command = ("nbody", write_gadget(folder, particles()) + ":all", "--steps", 0, "--forces",
               "-o", "out.hdf5", "--dir", "store", "--workers", 2, "--cache", "16MiB")
    start(*command).succeeds()
    start(*command, "--resume").succeeds()
    with h5py.File(folder / "out.hdf5") as file:
        offset = file["PartType4/Coordinates"].id.get_offset()
    flip_a_bit(folder / "out.hdf5", offset)
    refused = start(*command, "--resume")
    assert refused.wait() == 2 and "has other contents" in refused.cause


def test_the_workers_of_a_resume_check_all_of_a_large_output_between_them(start, folder):
    np.save(folder / "in.npy", np.random.default_rng(1).random((100_000, 3)))
    command = ("knn", "in.npy", "-k", 16, "-o", "out.npy", "--dir", "store", "--workers", 3,
               "--threads", 2, "--cache", "16MiB")
    start(*command).succeeds()
    for offset in range(5 << 20, 24 << 20, 8 << 20):  # Of a stripe of each worker.
        flip_a_bit(folder / "out.npy", offset)
        refused = start(*command, "--resume")
        assert refused.wait() != 0 and "has other contents" in refused.cause
        flip_a_bit(folder / "out.npy", offset)
    start(*command, "--resume").succeeds()


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
@pytest.mark.parametrize("goes_on", [False, True], ids=["at the end", "in a phase"])
def test_a_worker_that_is_lost_in_the_check_leaves_its_part_to_the_others(
        start, folder, fault, goes_on):
    def run(*options, more=""):
        program = "import epocharray as ea; job = ea.join(); "
        program += "ea.knn(job, 'in.npy', k=1, output='out.npy', quiet=True)" + more
        return start("run", "--dir", "store", *CLUSTER, "--threads", 1, *options, "--",
                     sys.executable, "-c", program,
                     env=HOLDING | {"PYTHONPATH": str(BUILD / "python")})

    np.save(folder / "in.npy", np.random.default_rng(1).random((100, 3)))
    run().succeeds()
    flip_a_bit(folder / "out.npy", 500)
    check = Hold(folder, "check")  # The file is so small that one worker reads all of it.
    resumed = run("--resume-changed", more="; job.phase('more', lambda phase: None)" * goes_on)
    os.kill(check.wait_for_pid(), fault)
    assert resumed.wait(120) != 0 and "has other contents" in resumed.cause


@pytest.mark.parametrize("seeds", [(0, 1, 2), (0, 1, 0)], ids=["sound", "repacked copy"])
def test_the_pieces_of_a_snapshot_are_compared_in_a_run_that_an_older_version_began(make_store, folder, seeds):
    for number, seed in enumerate(seeds):
        with h5py.File(folder / f"snap.{number}.hdf5", "w") as file:
            file.create_group("Header").attrs.update(NumFilesPerSnapshot=3, NumPart_Total=[0, 300])
            file.create_dataset("PartType1/Coordinates", data=np.random.default_rng(seed).random((100, 3)), compression=number)
    store = make_store(workers=1, machines=1)
    program = "Driven.ResumesAnInputThatAnOlderVersionHasStamped"
    for options in (), ("--resume",), ("--start-over",):
        older = store.run(program, *options)
        older.wait()
    assert "it is stopped" in older.stderr
    resumed = store.run(program, "--resume")
    assert (resumed.wait() == 0) == (seeds[2] != 0) == ("have the same rows" not in resumed.stderr)


WRITES_TWICE = """
import sys
import epocharray as ea

job = ea.join()
for k in 1, 2:
    ea.knn(job, sys.argv[1] + ".npy", k=k, output="near.npy", quiet=True)
def edit(phase):
    with open("near.npy", "ab") as file:
        file.write(b"a note")
if sys.argv[1] == "edits":
    job.phase("edit", edit)
"""


@pytest.fixture
def write_twice(start, folder):
    def run(name, *options, **variables):
        if not options:
            np.save(folder / f"{name}.npy", np.random.default_rng(len(name)).random((100, 3)))
        return start("run", "--dir", name, "--workers", 1, "--threads", 1, "--cache", "16MiB",
                     *options, "--", "/usr/bin/python3", "-c", WRITES_TWICE, name,
                     env={"PYTHONPATH": str(BUILD / "python"), **variables})
    return run


def test_a_resumed_program_knows_its_last_output_from_another_runs(write_twice, folder):
    write_twice("first").succeeds()
    ours = (folder / "near.npy").read_bytes()
    write_twice("second").succeeds()
    os.replace(shutil.copyfile(folder / "near.npy", folder / "copy"), folder / "near.npy")
    assert (folder / "near.npy").stat().st_size == len(ours)
    refused = write_twice("first", "--resume")
    assert refused.wait() != 0 and "has other contents" in refused.cause
    (folder / "near.npy").write_bytes(ours)
    write_twice("first", "--resume").succeeds()


def test_a_program_that_edits_its_output_is_resumed_once_that_is_declared(write_twice):
    write_twice("edits").succeeds()
    refused = write_twice("edits", "--resume", EPOCHARRAY_CHANGED_OUTPUTS="far*")
    assert refused.wait() != 0 and "EPOCHARRAY_CHANGED_OUTPUTS=near.npy" in refused.cause
    write_twice("edits", "--resume", EPOCHARRAY_CHANGED_OUTPUTS="far*:near*").succeeds()


EXPORTS_IN_A_LOOP = """
import os, sys, time
import epocharray as ea

job = ea.join()
x = job.array("x", 1000, "i8")

def step(number):
    job.phase("fill", lambda phase: phase.for_each(x, lambda rows: x.__setitem__(rows, number)))
    ea.export(x, sys.argv[1].format(number))
    while job.phase("hold", lambda p: p.max("on", int(os.path.exists(f"hold-{number}"))))["on"]:
        print("holding", number, flush=True)
        time.sleep(0.05)
    return number + 1

if sys.argv[2] == "loop":
    job.loop("steps", step(0), lambda number: number < 4, step)
else:
    step(step(step(step(0))))
"""


@pytest.fixture
def export_steps(start, folder):
    def run(name, *options, store="store", style="loop", until=None, **variables):
        if until:
            (folder / f"hold-{until}").touch()
        job = start("run", "--dir", store, "--workers", 2, "--threads", 1, "--cache", "16MiB",
                    "--run", "r", *options, "--", sys.executable, "-c", EXPORTS_IN_A_LOOP, name,
                    style, env={"PYTHONPATH": str(BUILD / "python"), **variables})
        if until:
            job.wait_for_output(f"holding {until}")
            job.process.send_signal(signal.SIGUSR1 if until == 1 else signal.SIGKILL)
            job.wait(60)
            (folder / f"hold-{until}").unlink()
        return job
    return run


@pytest.mark.parametrize("remedy", ["put back", "move away", "declare"])
def test_a_resume_checks_the_outputs_of_a_loops_earlier_steps(export_steps, folder, remedy):
    export_steps("out-{}.npy", until=3)
    flip_a_bit(folder / "out-1.npy", 500)
    refused = export_steps("out-{}.npy")
    assert refused.wait() != 0 and "EPOCHARRAY_CHANGED_OUTPUTS=out-1.npy" in refused.cause
    if remedy == "put back":
        flip_a_bit(folder / "out-1.npy", 500)
    elif remedy == "move away":
        (folder / "out-1.npy").unlink()
    declared = "out-1*" if remedy == "declare" else ""
    export_steps("out-{}.npy", EPOCHARRAY_CHANGED_OUTPUTS=declared).succeeds()


@pytest.mark.parametrize("style", ["loop", "plain"])
def test_a_checkpoint_takes_its_runs_later_file_and_no_other(export_steps, folder, style):
    def run(*options, **more):
        return export_steps("latest.npy", "--checkpoint", "saved", *options, style=style, **more)

    run(until=1)
    run(until=3)
    flip_a_bit(folder / "latest.npy", 500)
    refused = run(*abandoning(run(store="new")), store="new")
    assert refused.wait() != 0 and "has other contents" in refused.cause
    flip_a_bit(folder / "latest.npy", 500)
    run(store="new").succeeds()
    assert np.load(folder / "latest.npy")[0] == 3


def test_a_resumed_simulation_checks_its_snapshots(start, folder):
    options = "--dir", "store", "--workers", 1, "--threads", 1, "--cache", "16MiB"
    command = "nbody", "x", "--dt", 1e-4, "--softening", 0.1, "--snapshot-every", 1, "-o", "out.npy"
    start("generate", "plummer", "-n", 100, "--array", "x", *options).succeeds()
    start(*command, "--steps", 3, *options).succeeds()
    flip_a_bit(first := min(folder.glob("out?*.npy")), 500)
    refused = start(*command, "--steps", 4, "--resume", *options)
    assert refused.wait() != 0 and first.name in refused.cause
    flip_a_bit(first, 500)
    start(*command, "--steps", 4, "--resume", *options).succeeds()


def test_a_resume_leaves_only_its_own_output_out_of_a_wildcard(start, folder):
    for part in range(2):
        np.save(folder / f"stars{part}.npy", np.random.default_rng(part).random((50, 3)))
    command = ("nbody", "stars*.npy", "--dt", 0.01, "--softening", 0.1, "--workers", 2,
               "--threads", 1, "--cache", "16MiB", "--dir", "store")
    start(*command, "--steps", 2, "-o", "stars_end.npy").succeeds()
    shutil.copy(folder / "stars0.npy", folder / "stars2.npy")
    refused = start(*command, "--steps", 4, "-o", "later.npy", "--resume")
    assert refused.wait() != 0 and "now matches stars2.npy" in refused.cause
    (folder / "stars2.npy").unlink()
    start(*command, "--steps", 4, "-o", "later.npy", "--resume").succeeds()
    assert len(np.load(folder / "later.npy")) == 100
