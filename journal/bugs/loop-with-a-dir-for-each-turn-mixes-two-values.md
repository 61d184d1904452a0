# Two turns of a loop formed one job if each turn had its own `--dir`

**How it showed.** Each host ran `for N in 1 2; do N=$N epocharray run --dir store-$N ...`. One host's first launcher was killed before the job had formed. Its second made a new store
with the other's first. The array mixed both values, and both exited with 0.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The hosts of a job may differ in `--dir`, and in variables of their own. What shows that [a loop has gone on](loop-after-a-trial-mixes-two-values.md) is kept in `--dir`, and the new one was empty.

**Fix.** Before it starts its workers, a launcher also looks for its own earlier launches under the `--dir` that the other hosts have (`recall_starts`).

**Test.** `test_nor_does_one_whose_loop_takes_another_dir_in_each_turn` in `tests/cluster/test_runs.py`.

**Cost.** A launcher tries to open one file for each `--dir` that it has heard of. The earlier turn is not found if the hosts' `--dir` differ within a turn too.

**Independent check.** A loop with a `--dir` for each turn, which had a failed turn and went back to its first value, was never refused.
Two turns stayed apart also when the parameter was the `--dir` itself.
