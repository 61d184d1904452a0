# A named run that had finished ran again when its command was repeated

**How it showed.** A program that adds 60 to an array was started twice with `--run r`, and left 120. After a stop, the same command began again or was refused, unless it had `--resume`.

**Found by** an independent check of the opening.

**Cause.** A name was only a part of the command. The choice between beginning and going on was made as for a run without one, and the store forgot a run once another had committed.

**Fix.** A name with no other option is a kind of start of its own, which ledger/record/named_runs.h decides. See [named-runs.md](../named-runs.md).

**Test.** `a_sweep_of_named_runs_is_safe_to_repeat` and `a_host_that_has_missed_a_named_runs_end` in tests/cluster/test_runs.py.
