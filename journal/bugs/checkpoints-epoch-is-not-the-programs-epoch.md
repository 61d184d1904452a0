# `CKPT@N` was an earlier commit than the program's epoch N

**Found by** an independent check of the operator's tools.

**How it showed.** After an `import`, a job with `--checkpoint` printed that epoch 4 had the value 2, and `saved@4` had 1. The fix of [resume-after-an-early-stop-skips-the-whole-run](resume-after-an-early-stop-skips-the-whole-run.md) had caused it.

**Cause.** The commit that only begins a run was hidden from `Job::epoch`, and from nothing else.

**Fix.** Checkpoints, `ls`, `verify` and the readers leave those commits out too (`shown_epoch`). Showing them to programs would have cost a loop on `job.epoch` one step. A beginning that is committed only at a stop would have had to abort the first phase, and change the program's count under it.

`status` and the ledger's messages still count every commit. So do readers for the commits that a search or a `drop` has made beside a run, which that run's program must not count.

**Test.** `a_commit_has_one_number_for_programs_readers_and_checkpoints` in tests/cluster/test_run_outcomes.py.

**Cost.** A run's beginning has the number of the commit before, whose arrays it has, and `@N` means the later of the two. A manifest has one more field.
