# A named run that had failed on one host passed for finished

**Found by** an independent check of the openings.

**How it showed.** Each rank wrote its part of the answer after leaving the job, and rank 2 failed to. The repeated command said "has finished already" on every host, and exited with 0.

**Cause.** Any one launcher's exit code 0 counted as the run's success, at an opening and in the checkpoints' folder. A failure after the last barrier was recorded like a host that was lost in mid-run.

**Fix.** Such a failure has a fate of its own, `Fate::failed`, which outweighs any success: at an opening (`note_outcome`), when another run begins, and in the folder,
where the failing launcher writes into the mark of success. Each new try of the run's last lines removes the mark first.
A failed host that comes too late for the opening refuses, and names `--resume`.

What remains: a failure that only a lost host knows of, in a run without checkpoints. A worker other than rank 0 that SIGKILL ends after the last barrier is still a loss, and no failure.

**Test.** `one_hosts_failure_after_the_last_phase` in tests/cluster/test_run_outcomes.py, on the old disks and on empty ones.

**Cost.** A launcher syncs one small file as it ends. Offers have a new field, and the mark may now have contents.
