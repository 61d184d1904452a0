# The `CKPT@N` that a stop has printed later means the checkpoint of a `--start-over`

**Found by** an independent check of resumes.

**How it showed.** SIGUSR1 stops a run after 3 of 5 steps, and prints `saved@4`. Somebody gives `--start-over`, sees
the mistake, and stops that job. To go back, they run `--from saved@4 --resume` on a new `--dir`.
The folder now has two checkpoints of that number, and the later one is of the new run, with no
saved phase. So all five steps run again on the arrays after three: exit code 0 and 8, not 5.
The first checkpoint is still there, and `ls` lists it, but no name reaches it.
Promise: "Going back" in docs/operations.md; exit code 0 means that each phase ran once.
Right: a name keeps its meaning, or an ambiguous one is refused, with a way to name either.

**Cause.** 0635305e takes a checkpoint at once when a command begins again, and e9d7fe4c gives it the
number of the commit before. `search` (src/checkpoint/format/series.cc) takes the later. The journal
counts this as a cost since the arrays are the same, but the runs are not.

**Fix.** A resume from an epoch that two runs have is refused, and prints `CKPT@EPOCH:NUMBER` for each. Always taking the earlier would be wrong for a deliberate `--start-over`.

**Test.** `test_each_of_two_runs_at_one_epoch_can_be_named` in `tests/cluster/test_same_inputs.py`. The script that showed the bug passes too.

**Cost.** One refusal, also for a named run and for `ls` as a job.
