# `verify` exited with 0 on a damaged store if its worker was killed just after its report

**How it showed.** An independent check killed a host's only worker between its two last messages to the launcher. That launcher printed the list of corrupt blocks, and exited with 0.

**Found by** an independent check.

**Cause.** `verify` handed over its result first, and its failure second. A launcher that has a result does not miss a worker that is killed after the job's end.

**Fix.** `verify` reports the failure first.

**Test.** `test_a_verify_that_is_killed_after_its_report_does_not_pass_a_damaged_store` in tests/cluster/test_array_on_hosts.py.

**Cost.** None.

**Independent check.** On two hosts with one damaged disk, the launchers were cut off from `verify` after each of its first six messages, and after its result, and the workers were then killed. No launcher exited with 0.
