# Simulating the replay of phases

## The problem

A worker that is restarted, joins late or resumes a job runs the program from its first line, and skips the saved phases. A mistake there
gives a wrong answer although every byte in the store is right. That logic was in `src/api`, in the program's threads, and the simulated
client did without it: it asked for the epoch and began there. A review pointed out that 200,000 seeds therefore said nothing about it.

## The options

| | For | Against |
|---|---|---|
| Run the real `Client` in the simulator, each program on a fiber | Covers all of `api` | The `Runtime` owns the real loop, its lock and its threads, and would need a second form. Thread-local state would be shared among fibers. |
| Make `run_phase` a coroutine on the worker's loop, which calls back into the program | One copy of the retry loop too | Every phase's body would cross threads twice, and the program's exceptions would have to pass through the loop. |
| **A class that only decides, driven by both clients** | No I/O and no threads. The real path is as it was. | The order of the calls, about ten lines, exists twice. |

Only the last was built (09aee3b). `Replay` has the ordinal, the program's catalogue, the deferred creations and the open loops.
`UnfinishedItems` has the list of a long loop, and decides when a worker takes a new share of it.

## What a seed now runs

Each job's program is a random tree of plain phases, loops of phases nested two deep, and long loops that save and suspend items at random.
Some statements leave the creation of an array to the next phase. Every process starts at the program's first line.

The program remembers only how many phases it has passed, and a hash of their results. Loops save and restore just that.
The oracle computes the same hash from the commits, and knows nothing of replay. After every phase, run or skipped, the two must agree,
and so must the arrays and attributes. A body may run only in the epoch that the program has counted to, and each item of a long loop must
finish in exactly one commit.

2,000 seeds skip about 5,000 phases, resume 1,200 loops at their entry, and find 290 times that a sync which threw had committed. A worker that wakes
in an iteration which the others have forgotten was rare at first, 17 times, since most jobs end before a paused worker is back. So one small job in twelve
now has two nested loops of slow phases. That made it 26 times, of which 10 unwind an inner loop.

Not covered: the count of phases that threw (a simulated program tries again after any error, as an operator would resume it), the rules of `Rules`,
and the threads of a long loop. The tests on real processes have those.

| Planted bug | First seed that failed, at f236cc9 |
|---|---|
| A replay begins with the present catalogue | 22 |
| It runs the last saved phase again | 2 |
| It skips a phase's edits; its attributes | 2; 1 |
| An aborted edit stays in the program's catalogue | 2 |
| A resumed loop keeps its old catalogue; its old ordinal | 10; 22 |
| An inner loop takes an outer one's state | 92 |
| A new generation deals out finished items too; uses an old list; leaves out a worker that had run out | 20; 250; 20 |

`make test` now fails if a planted bug no longer applies to the tree. It does not build them. The 41 that are neither in the replay nor in the launchers
were planted again at 125228f. Seeds caught 31, and only directed tests the other ten. One of those, the missing wait for stale leases, had been caught by seed 505 in the first campaign.
We did not find out whether the new program or an earlier change lost that.

**The price.** A job has twice as many commits, since loops save their state in phases of their own. A seed takes 102 ms of CPU against 86, in simultaneous runs on a
busy host. Fewer faults meet data, so the rarest paths are reached a little less often: 2 jobs in 2,000 lost data beyond the promise, against 4.

**A wrong turn.** The public API recovers before each phase, and so never hears of an abort between two. When the directed tests' client did the same,
one of them waited in vain for an error. They keep their old client's way.

## Assertions

Membership and ownership had none. The protocol now has about 30 more, none of them on the hit path. The most useful are at the narrow places:

- Every swap that a worker asks of the ledger is checked against the record that it replaces (`check_swap`).
- Every placement that a write goes to, or that a recovery chooses, is on two machines of the list.
- An arbiter judges no claim while another worker may write those bytes unseen.
- No worker prepares a commit before it has rebuilt its copies.

What a peer or the ledger sends is not asserted. It ends in an abort or an error, since an operator's accident should not crash a worker.

## What the seeds found

Of 50,000 seeds at f236cc9 and 30,000 at 6632516, five failed. None broke an assertion. Another 24,000 at 3f93af3 passed.

| Seed | What happened | Change |
|---|---|---|
| 16710 | A hole that was punched into the blocks file went unnoticed, and a commit had one sound copy of a block. | A fault of the store, which is [mended](live-folders.md#what-we-got-wrong) and has a directed test |
| 21680 | One machine was cut off for good between two reopenings, and the second left out another. The job rightly waited for its data. | A fault of the simulator, which took that for one loss between commits |
| 38323 | All machines were down before the first commit. A newcomer on one machine, which could only wait, took the store over and so turned them away. | It now leaves the job be, as one without the data always did. It has a directed test. |
| 58911 and 117982 | A job's only member died before the first commit, and hosts that it had never admitted began a run of their own. | A fault of the system, which is [mended](#hosts-that-a-job-never-admitted). |

None is in the replay. The new program only gave each seed another meaning.

## Hosts that a job never admitted

In seeds 58911 and 117982 the late hosts' new run turned the first host away for good, so someone had to start it again.
We first blamed the oracle, and 125228f let it accept this. An independent check found that weaker than the promise that a job needs nobody's help.
The oracle has its old rule again, and the simulator no longer relaunches those hosts.

| Option | Judgement |
|---|---|
| The launchers agree on a job id | Hosts that start at different times never meet, and these are the ones that matter. |
| Anyone may go on with a run that has not committed | A sleeper would wake into another program's job. |
| **Only hosts with the same command may** | Needs no message and no option. |

Each registration carries a digest of the program's arguments, its working folder and the library's build. The ledger keeps that digest from the start of a
run until the run first commits or ends, so there is never a phase to replay. Hosts with that digest keep the run, and its first hosts rejoin when they are back.
A second launch from a member's own folder still begins a new run: someone has run the command again, perhaps on other input.
Both seeds fail with the mend taken out, and pass with it, as do seeds 55,001 to 60,000.

Two limits remain. Hosts of one job whose digests differ, as with a different `--dir` on each for a built-in command, are taken for another job as before.
And if the same command is run again only on hosts that the first try never admitted, a sleeper of that try can join it. Nothing tells those two cases apart.

An independent reading of that mend found three things. If another command resumed the run in between, the first command's hosts could still go on with it; they no longer can.
The test of seed 38323 had stopped reaching its guard, and now also has a newcomer with another command. And the digest knew nothing of a script's contents. It now covers the size and the first
MiB of each file that the command names. It can't cover the environment, or files that the program opens by itself, so guarantees.md lists that as an assumption.

## A test that could not fail

`simulate_a_lost_wake_up` played seed 616396, in which a miss had once waited for ever. At fbbf664 it passed with the fix taken out. It is now
a test of `Drafts`, which fails without the fix. We found no way to bring a whole job into that state on purpose any more.
