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


def test_steps_are_saved_one_by_one_only_on_request(nbody, start):
    nbody("--steps", 1, *STORE).succeeds()
    before = epoch_of(start)
    nbody("--steps", 101, *STORE, "--resume").succeeds()
    between = epoch_of(start)
    assert between - before < 100  # In passes, a step takes five syncs or more.
    nbody("--steps", 161, *STORE, "--resume", "--save-interval", "1ms").succeeds()
    assert epoch_of(start) - between > 120


@pytest.mark.parametrize("steps, times", [((), "0.5,1"), (("--global-step",), "0.1,0.2")])
def test_no_bit_depends_on_which_steps_are_saved(nbody, start, folder, steps, times):
    options = (*steps, "--snapshot-at", times)
    clean = nbody(*options, "-o", "clean.npy", "--save-interval", 1000).succeeds().result()
    options = (*options, "-o", "run.npy", *STORE, "--resume")
    command = nbody(*options, "--save-interval", "1ms")
    command.wait_for_output("step 1,")
    command.signal_machine(settings_of(command.workers()[0])["machine"], signal.SIGKILL)
    first = f"_t{times.split(',')[0]}.npy"
    wait_until((folder / f"run{first}").exists, "the first snapshot")
    command.kill()
    resumed = nbody(*options, cluster=(*CLUSTER[:5], 2, *CLUSTER[6:])).succeeds()
    assert resumed.result() == clean
    assert "step 1," not in resumed.stdout, "the snapshot's step was saved"
    assert "fast bodies" not in phases_in_store(start)
    for end in first, ".npy":
        assert (folder / f"run{end}").read_bytes() == (folder / f"clean{end}").read_bytes()
