# Oracles for openings

Several losses in openings were found on real hosts, and by no simulator or model. Each oracle was widened, and then run with a fix undone.

| Oracle | What is new | With a fix undone |
|---|---|---|
| The launchers' simulator | In `NorAmongDrainsRenamingsAndLostRacks`, an operator repeats one command among added hosts, drains, renamings, mistyped starts and lost racks. The job must commit whenever all hosts are up and sound. | Without the folders' ids and the rule for swapped names, 46 of 100 seeds fail. |
| The workers' simulator | `OpeningAudit` plans an opening whenever a manifest changes, also without each machine. The chosen commit must be whole, and no disk may have given it up. | **It passes all 2,000 seeds** if prepares are dropped at once. The random faults seem never to leave a commit with only the absent machine. So that bug still rests on the directed tests. |
| reopen.pml | Undone prepares are kept, commits are tentative, and the later of two reopenings wins. A reopening with all hosts must never be refused. | `PREPARE_DROPPED_AT_ONCE` and `TENTATIVE_COMMIT_IS_FINAL` are found. |
| opening.pml | A list of one host, for which the rule of two listed hosts is void | `ADDED_HOST_REPLACES_ONE_OF_TWO` is found again. |

The audit of every step made a seed of 111 workers run out of time. So it watches jobs of up to 12 workers: around each opening, and throughout in every 32nd seed.
Its first form raised two false alarms: for a drained machine that was wiped (seed 2048), and for a rotten manifest (3040).
One more of the seeds 2001 to 14000 failed, for [a real bug](bugs/half-refilled-disk-keeps-the-store-shut.md).

**A fix that the model refused.** For `two-working-hosts-of-four-wait-after-an-opening`, only the base's machines were to count as an opening's. With the other witnesses left out of the opening, an older job can then still renew its lease.
A form in which those promise without counting was not tried.

**A damaged leader.** The launchers' simulator once lost a ledger in `damage_the_leader_and_wipe_a_disk`. The controller checks its own member before it adds or promotes one, but before a removal only once in its term.
Of three voters, a damaged leader can so remove the wiped one, and its own end then leaves one of two. That did not recur in 3,000 seeds of that fault alone. It costs an opening, and no data.
Passing seeds lose the ledger in that way too, since two of its three members are gone. The launchers then open the store again within seconds.
