# After a lost ledger, `--resume` of a start that saved nothing gave the answer of the run before

**How it showed.** A command finished, was started again, and was stopped before its first commit. The ledger was lost. `--rebuild-ledger --resume`
skipped every phase, and exited with 0 and the first run's answer, if the second start had never joined, or a `verify` had come after it.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The disks named only the last job that was admitted. The launcher's note of the start was ignored in a rebuild, since it could only be read
against the ledger's lists of launches.

**Fix.** The disks keep the commands that have begun and saved nothing, and the launches that finished the run. A start now marks the earlier launches
in the launcher's notes as superseded. So a resume asks one thing, with any ledger: has the launch that finished the run been superseded here?

**Test.** `test_a_rebuilt_ledger_knows_of_a_start_that_saved_nothing` and `test_a_rebuilt_ledger_does_not_resume_the_run_before_a_start_that_never_joined`
in `tests/cluster/test_runs.py`.

**Cost.** Format: two more lists in the disks' copy of the ledger, and a third column in `launcher.starts`.

**Independent check.** The old answer was still given in two cases. On several hosts, a stopped resume of the finished run hid the plain start after it, which now
supersedes that resume too (`test_a_stopped_resume_does_not_hide_the_start_after_it`). On one host, a start that found the ledger lost was not noted
(`test_a_rebuilt_ledger_does_not_resume_the_run_before_a_start_that_found_it_lost`).
