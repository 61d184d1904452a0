# A stopped command that was repeated applied its saved phases twice

**Found by** an independent check of the default settings.

**How it showed.** A program adds 1 in each of ten phases. It was stopped after four, and started again without an option: 14, and exit code 0.
One that had failed after its last phase gave 20.

**Cause.** `why_not_to_commit` let the same unnamed command through, and nearly any command after a failure. On one host nothing else stood in the way.

**Fix.** One rule: a run that was stopped or has failed ends only by `--start-over`. The same command is refused as it joins, with both ways on.
A run whose launcher did not succeed after the last barrier now counts as failed, with a name or without (`note_if_cut_short`).
Messages that advised "start again without --resume" now name `--start-over`, and a command that a launcher on one host prints keeps that option.
This and [the next fix](another-program-ends-a-stopped-run.md) deleted `may_be_mended`, `is_guarded`, `may_differ_by_a_wrapper`, the warning, the commit's own test for readers,
and Python's four calls that asked for the guard: 109 lines went, and 62 came.

Two exceptions were kept on purpose, since a refusal would gain the user nothing:

- A program that calls `sync` itself has no saved phases. It does the same with `--resume` as without, so the same command is let through. Other programs are not.
- An unnamed `import`, `generate`, `tree` or search that has failed. They find bad input after they have saved a phase, and their messages advise other arguments.
  With the plain rule, each such advice would have led to a refusal. They change nothing in place. `nbody` has steps to lose, and is guarded.

**Test.** `every_way_to_go_on_counts_each_phase_once` in tests/cluster/test_run_outcomes.py. It cuts a run short in each way, tries each option on the last `--dir`, an older one and an empty one,
and follows each refusal's advice. Existing tests that began a program over a stopped or failed one now give `--start-over`, and check what they did before.
Two cases in test_runs.py expected a plain start to repeat three phases, and now expect the refusal.

**Cost.** A script that retries a program in one `--dir` must choose an option. `--run NAME` does that for it.
