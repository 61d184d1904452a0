# A run that had failed on one host passed for finished once that disk was replaced

**Found by** an independent check of resumes and restores.

**How it showed.** All hosts said "has finished already", and a part of the output was never written.

**Cause.** Only a restore read the mark in the folder of checkpoints.

**Fix.** The mark names the launch that has failed, and each launcher adds that to the fates which its own folder knows of. So the rule that any known failure outweighs a success covers it, with no new case. An unnamed run's failure is now marked too. Without `--checkpoint`, a failure that only a lost disk knew of stays unknown.

**Test.** The case `that host` of `one_hosts_failure_after_the_last_phase_outweighs_the_others_success` in tests/cluster/test_run_outcomes.py.

**Cost.** Each launcher lists the folder once more at its start.
