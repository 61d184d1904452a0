"""A prefetch for writing spares a small write into a shared block its round trip."""
import sys

from harness import BUILD

PROGRAM = """
import epocharray, numpy as np
job = epocharray.join()
x = job.array("x", 30_000, "i8")
job.phase("fill", lambda phase: job.rank == 0 and x.__setitem__(slice(None), -1))

def write(phase):
    rows = np.random.default_rng(job.rank).permutation(np.arange(job.rank, len(x), 3)).tolist()
    before = job.counters()["claim_round_trips"]
    for step, row in enumerate(rows[:-200]):
        x.prefetch(rows[step + 200], intent="overwrite")
        x[row] = row
    x[sorted(rows[-200:])] = sorted(rows[-200:])
    phase.sum("asked", job.counters()["claims_asked_ahead"])
    phase.sum("round trips", job.counters()["claim_round_trips"] - before)

seen = job.phase("write", write)
looked = job.phase("look", lambda phase: phase.sum("wrong", int(sum(x[:] != np.arange(len(x))))))
assert looked["wrong"] == 0
assert seen["asked"] > 0 and seen["round trips"] < len(x) / 10, dict(seen)
try:
    x.prefetch(0, intent="update")
except ValueError as error:
    print(error)
"""


def test_announced_writes_share_their_round_trips(start):
    job = start("run", "--dir", "store", "--workers", 3, "--machines", 3, "--cache", "16MiB", "--",
                sys.executable, "-c", PROGRAM, env={"PYTHONPATH": str(BUILD / "python")})
    assert "intent must be" in job.succeeds(120).stdout
