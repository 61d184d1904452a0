# Listed hosts that had all been replaced began a second store

**Found by** an independent check of added and drained hosts.

**How it showed.** Three hosts were added to a job of three, and the listed three were drained and wiped. After a crash, the same command ran on all six.
The listed hosts made a new store, began the run again, and exited with 0. The added hosts, which had the only copies, were told to move their folders away.
If they were still at work, two jobs of one name ran side by side.

**Cause.** A new store needed only the listed hosts' word. An added host asked the listed ones, but nobody asked it in turn. And nothing kept a store from moving wholly to hosts that no list names.

**Fix, for an added host that is up.** Each poll names its caller and the caller's store, and an added host's launcher keeps calling the listed hosts (`ledger/agent/callers.h`). The coordinator of an opening
learns of the callers from every host that it asks. It asks them too, and they count as listed for 10 s after their last call, unless they are of another job.
They are forgotten then, since the last call of a job that has just ended must not keep the next job from making its store.
My first try also dropped a caller whose job *might* be ending, which in a launcher's first second is every running job. So a second store still began beside added hosts that were at work.
It also forgot a caller that answered but made no offer, as one does that waits for its ledger. I first blamed that on slow calls, which are now always quicker than the wait for them.

**Fix, for one that is late or silent.** A commit that includes an added host also includes two listed ones, in two racks if the list and the job have two (`ledger/record/listed_hosts.h`).
A drain that would break that is refused. After a loss that breaks it the job waits, until a listed host is back, if only with an empty disk. Both print the `--hosts` that names the added hosts too.
Three details keep that rule from stopping jobs for nothing:

- A listed host that was drained and has rejoined counts as listed. So a lone witness that may have been put back must now hear the drained hosts that are still listed.
- The listed hosts were those in every launcher's list. They are now those that every launcher would wait for, which includes the lists of the hosts that it lists. Otherwise a host that was added with `--hosts a,b` would make a job of sixteen depend on those two.
- With a single listed host, its drain is refused, but the job goes on after its loss. That host's empty disk looks like a first start whether the others have waited or not.

**Other ways.** In tests/model/opening.pml, with its two exemptions taken out, one listed host is not enough (`ONE_LISTED_HOST_IS_ENOUGH`), and nor are two in one rack (`LISTED_HOSTS_IN_ONE_RACK`).
The job could also go on, if every opening that can't rule out an added host asked for `--rebuild-ledger`. I did not model that, since it fails on its face: empty hosts can never rule one out, so every first start would need an operator.

**What remains.** Only its calls protect an added host if all listed disks are lost with no commit in between, as when the list has one host or one rack, or if 0.2.0 has already moved the store off the listed hosts.

**Cost.** A job with added hosts no longer outlives its last but one listed host, and replacing more than all but two of the listed hosts takes a restart. The ledger's record has one more list.
A new store, or an opening with a single witness, waits until its coordinator has run for 0.4 s, or 1.4 s with a list of one host, so that added hosts can call.
Each added host sends about seven small requests a second to the first three listed hosts. The launchers' status has a new field, so a launcher of 0.2.0 counts as silent beside a newer one.

**Test.** `test_empty_listed_hosts_begin_no_store_beside_added_ones_that_ask_for_them` in tests/cluster/test_added_hosts.py, and `AHostThatHasCalledCountsAsListed` in tests/unit/recovery/reopen/opening_test.cc.
The rest of test_added_hosts.py follows the printed advice. In tests/sim/launchers/added_hosts_test.cc an operator only repeats one command: 4 of its 100 seeds lost a commit with the first fix alone, and none of 3,000 with both.

**Checks that had to change,** since they expected a job to go on with one listed host, or none:

- The bug's three scripts now accept the refusal or the wait, and still judge the restart.
- tests/promises/faults.py, and the group `voters` of tests/outside, restart with the present list before a fault would leave fewer than two listed hosts.
- So do the random jobs of tests/outside on three hosts, once they have committed without the lost host (`add_machine_in_place_of_another`). They stalled at the next crash of a listed host.
  The group `loops` keeps the old fault, with the old list.
- Two cases of `AMachineIsLeftOutOnlyIfItKnowsOfTwoThatGoOn` now have a list of one, and `ADrainedHostIsHeardIfAnOpeningMayHaveTakenItBack` needs a mark to open.
- The model no longer counts an opening as the commit between two failures of disks, since it fills no disk.
