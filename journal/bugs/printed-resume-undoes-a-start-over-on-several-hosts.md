# On several hosts, the printed `--resume` could still undo a `--start-over`

**How it showed.** A run was abandoned with `--start-over`, and that job saved nothing. The printed commands gave the abandoned run's answer, with exit code 0, in two cases:

- The ledger went out of reach during the first phase. All hosts printed `--resume`.
- Two of five hosts were down, and a third had been down during the abandoned run. It alone printed `--resume`, and the others went along with it.

**Cause.** [The fix before](printed-resume-undoes-a-start-over.md) took a prepared commit for a saved one. And it left `--resume` out only if the host's own disks held the abandoned run.

**Fix.** A prepared commit counts only if the ledger has it, which a launcher can look up on one host. A host among several prints `--resume` only if it had that option, or if its disks show a commit of its own job.
That [went too far](cut-off-host-prints-a-restart-after-a-programs-error.md), and now holds only after `--start-over`.

**Test.** `test_nor_does_it_if_its_first_commit_was_prepared` and `test_nor_does_it_on_a_host_that_knows_of_no_such_run` in `tests/cluster/test_runs.py`. Both cases above now end in the question of what is meant.

**Cost.** On several hosts, a job with `--start-over` that has saved nothing prints its command with neither option. If the store has an unfinished run of that command, it takes one more start.

**Found by** an independent check of the fix.

**Independent check.** Its tests fail on 46f49e04, and passed three times on two cores. The printed commands gave the right answer when a job on two to four hosts lacked room or descriptors after its first commit, or descriptors before it,
also with a host that came late. But [a host that had missed all commits](host-that-missed-the-commits-prints-a-restart.md) printed a command that gave a wrong one, which was fixed.
