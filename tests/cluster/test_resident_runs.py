"""Bodies that fit in one worker's cache stay in its memory, and are saved only now and then."""
import json
import signal

import numpy as np
import pytest

from harness import settings_of, wait_until
from test_individual_steps import STORE, phases_in_store, plummer

CLUSTER = ("--workers", 3, "--machines", 3, "--threads", 1, "--cache", "128MiB")
BODIES = 30_000


@pytest.fixture
def nbody(start, folder):
    bodies = plummer(BODIES)
    bodies["mass"][0] = 0.005  # It makes its neighbours take substeps.
    np.save(folder / "in.npy", bodies)
    return lambda *options, cluster=CLUSTER: start("nbody", "in.npy", "--softening", 0.01, *options,
                                                   "--json", *cluster)


def epoch_of(start):
    return json.loads(start("status", *STORE, "--json").succeeds().stdout)["epoch"]


def test_steps_are_not_saved_one_by_one(nbody, start):
    nbody("--steps", 1, *STORE).succeeds()
    before = epoch_of(start)
    nbody("--steps", 101, *STORE, "--resume").succeeds()
    assert epoch_of(start) - before < 100  # In passes, a step takes five syncs or more.


@pytest.mark.parametrize("steps", [(), ("--global-step",)])
def test_no_bit_depends_on_which_steps_are_saved(nbody, start, folder, steps):
    """A failure moves all later saves."""
    options = (*steps, "--snapshot-at", "0.5,1" if steps else "1.5,3")
    clean = nbody(*options, "-o", "clean.npy").succeeds().result()
    options = (*options, "-o", "run.npy", *STORE, "--resume")
    command = nbody(*options)
    command.wait_for_output("step 0,")
    command.signal_machine(settings_of(command.workers()[0])["machine"], signal.SIGKILL)
    name = "_t0.5.npy" if steps else "_t1.5.npy"
    wait_until((folder / f"run{name}").exists, "the first snapshot")
    command.kill()
    resumed = nbody(*options, cluster=(*CLUSTER[:5], 2, *CLUSTER[6:])).succeeds()
    assert resumed.result() == clean
    assert "step 1," not in resumed.stdout, "the snapshot's step was saved"
    assert "fast bodies" not in phases_in_store(start)
    for end in name, ".npy":
        assert (folder / f"run{end}").read_bytes() == (folder / f"clean{end}").read_bytes()
