# A rack that returned was erased while the other had both copies

**How it showed.** Of two racks, b was cut off for a few seconds. Rack a was lost while b was being refilled. An array that had not changed since the first commit was gone.

**Found by** an independent check of racks, on pretend hosts.

**Cause.** Rack a went on within seconds, and committed with both copies in itself. On its return b was behind, and its disks were erased before a block had been copied.

**Fix.** It has two parts.

- A view change that would leave one rack of two waits for the other, for half of `--unavailable-timeout`. So a brief cut commits nothing in one rack, and costs no refill. After that the job warns, and goes on.
- A disk that returns while one other rack has all copies is set aside, and discarded once a commit has confirmed its refill. A rebuild that lacks data names such a folder, and says how to go back to it.

**Considered.** To wait for good, as for a second machine. That alone keeps every commit through the loss of both racks in turn. But it ends jobs that go on today, and it can't cover a rack of one host,
whose loss a job must survive. For that host there is no wait, nor for racks that only Slurm has given. Either way the operator is left with the last commit that both racks made.

**What is left.** Commits that a rack has made alone are lost with it. The way back to the folders that were set aside is by hand. If the worker is restarted during the refill, or the job ends
without a commit, its old folder stays until `epocharray discard`.

**Test.** `NothingIsCommittedInOneOfTwoWhileTheOtherIsBrieflyAway` in tests/sim/directed/racks_test.cc, and `a_rack_that_returns_keeps_its_old_copies_until_it_has_new_ones` in tests/cluster/test_racks.py, which follows the advice.

**Cost.** A job in two racks that loses one for good stands still for a minute by default. A host that returns needs room for its old folder beside the new one, and stays out if it has none.
