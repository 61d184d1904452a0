# `--resume` of a job that was stopped while starting gave the results of the job before

**How it showed.** `fill.py 1` finished. `fill.py 1000` was stopped before its workers had joined. The same command with `--resume` skipped every
phase, and exited with 0 and the first job's result.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** `--resume` took whichever run the ledger had, and compared no command.

**Fix.** A run is recorded with a digest of its command, and `--resume` refuses another command's run. `--resume-changed` asks for it all the same,
and `nbody`, which checks its own options, needs no such flag. If the command is the same and its run has finished, a later start of it counts
instead. The ledger knows of that start if it was admitted, and the resume then begins from the first phase. Otherwise the launcher's file `launcher.starts`
tells of it, and the resume is refused.

**Test.** `test_a_job_that_was_stopped_while_starting_does_not_resume_the_one_before` and
`test_another_command_resumes_a_run_only_if_that_is_asked_for` in `tests/cluster/test_runs.py`.

**Cost.** A resume with other arguments, or another path to the program, needs `--resume-changed`. A launcher without `--resume` writes and syncs one
small file at its start.

**Independent check.** `nbody` on two hosts took `--resume` on a new store and went on to a later end, and it refused another input file. `env N=100
PROGRAM` counts as `PROGRAM` with a wrapper, and so resumes its run: that is part of the open bug about the environment.
After `nbody` had been resumed to its end with another `-o`, a resume with the first options was refused for a stale note in `starts`. The notes now go
by the words that a resume compares (`test_nbody_goes_on_with_its_first_options_after_a_resume_with_others`).
