# An independent check of the opening

The check read [the opening](opening.md) against its model, judged the fault tests that it changed, and ran real processes under faults. The promises are P180 to P185 in
[tests/promises.md](../tests/promises.md). The machine's 32 cores had a load of 40 to 130 meanwhile.

**Verdict.** With the first two mends below, no run lost a commit or read stale data. Some faults now need an operator that did not before.

## Findings

| Finding | Outcome |
|---|---|
| [A worker's folder that was put back passed for marked](bugs/workers-folder-that-was-put-back-passes-for-marked.md), and saved phases were lost. | Mended |
| [A replaced host opened behind an added one](bugs/replaced-host-opens-behind-an-added-one.md), and saved phases were lost. | Mended |
| [Two rebooted hosts waited for the third's workers](bugs/rebooted-hosts-wait-for-a-witness-that-cannot-work.md). | Mended |
| [Two working hosts of four wait](../tests/known_bugs/two-working-hosts-of-four-wait-after-an-opening). | Open |
| [A launcher that was paused in its first request to a site's etcd exited](bugs/launcher-paused-in-its-first-request-to-a-sites-etcd-exits.md). | Mended. One that is cut off from it for its first 8 s still exits. |
| A named run that has finished runs again if all hosts repeat its command. | Left. The documents promise no more. |
| With a site's etcd, a host whose opening is abandoned beside an old job that revives can't join that job. | Only read |

Both losses came from what the model assumes: that a host has one disk, and that all admitted hosts are known. No random job found either.

**A mend that was dropped.** For the added host, I first made the opening refuse whenever one disk of a two-machine commit was lost, unless the other host had seen the job end or held the ledger's member.
That took an operator in three kinds of fault of the launchers' simulator that have no added host at all, and still missed a young snapshot. The rule for view changes is far less code.

## What was run

The recorded jobs had hosts with their own network, ext4 disk and memory. A judge held each read and each sync against a model of every byte. Four kinds of round were aimed at openings:

- The power fails as a sync returns. One disk is wiped or put back, and another host is late.
- Most of etcd's members are killed, or a site's etcd is emptied.
- The hosts are split, and one side starts afresh while the other goes on with cache hits.
- The first two hosts can't reach each other, so both collect offers.

In the first two, hosts were also killed, paused, cut off or switched off, often just after writing a promise.

| Code | Run | Result |
|---|---|---|
| Before the mends | 9 jobs of those rounds on 2 to 5 hosts, four with a site's etcd: 454 faults, 1,604 commits | Two ended early, at the first request to the site's etcd. No other breach. |
| | 12 jobs of general faults on 2 to 5 hosts | No breach |
| With the dropped mend | 5 jobs, 106 faults | No breach |
| | 34 scripts of earlier bugs of launchers and ledgers | 31 hold. Two more held later, once they read the new files. One needs a member that restarts. |
| With the first two mends | 8 jobs on 2 to 12 hosts, 165 faults | No breach |
| | 10 aimed jobs of tests/outside, of the groups `ledger`, `returns`, `mistakes` and `interrupted` | No breach |
| | 1,500 seeds of the simulator of jobs | Pass |
| | Stores of 0.1.0, and its stopped runs on 2, 3 and 5 hosts, one with a wiped disk | Right answers |
| | etcd killed at a job's end, under a wrapper with checkpoints, before a SIGTERM, and after every listed host was replaced | Right answers |
| | One host of three, and two of five, return after the run's end | They start nothing. |
| With the third | 1,500 seeds of the launchers' simulator; 4 aimed jobs, 141 faults | One job ended at the first request to the site's etcd. |
| With all four | 12 aimed jobs, eight with a site's etcd: 541 faults, 4,807 commits | Two ended early (below). No other breach. |
| | 8 jobs of general faults on 1 to 20 hosts, and the stores of 0.1.0 | No breach, once the job that grows from one host had a `--run` |

In those two jobs, a launcher could not reach the site's etcd just after another host was switched off. The test's bridge had no fixed hardware address, and takes one from its ports, which is the likely cause.
With a fixed one, the same two seeds and four more passed.

Not run: more than 20 real hosts, racks, and the time that a start takes.

## The fault tests that the opening changed

Most are as strict. Those of damage to etcd's files now crash the job and compare each phase's outcome, and those that expected a refusal now expect the right data. These are weaker:

- **A job on parts of a copy and of its original.** The tests that it is refused are deleted, with the refusal. Such a job now writes to the original's folders if neither has committed since the copy.
- **A first election during a flood.** The members are now started after the flood has begun, without its limit of 100 descriptors, and the job's end is not checked.
- **The launchers' simulator** strikes lost hosts off the list if a job of two machines waits, and `reboot_with_a_voter_cut_off_and_a_spare_down` leaves one host down, where it left all spares.
  Both follow from the costs that [opening.md](opening.md) lists.
- **A member that ends on two hosts** was mended under running workers. Its test now lets the workers restart.
