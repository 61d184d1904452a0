# `status` said that a launcher was killed, which had ended for lack of a ledger

**How it showed.** A launcher exited with 1 and `there is no ledger to use`. `status` gave code 137, and `its launcher was killed, or its host went down`.

**Cause.** The last status was written only after workers had run.

**Fix.** A launcher among several hosts writes it also if it fails or is stopped before that. A start that is refused sooner, as on one host without a ledger, still leaves the status of the job before.

**Test.** `test_the_status_of_a_launcher_that_found_no_ledger_has_its_cause` in `tests/cluster/test_other_stores.py`.

**Cost.** None.

**Found by** an independent check of the operator's tools.

**Independent check.** Its test fails without it. The change was read, and nothing else was tried.
