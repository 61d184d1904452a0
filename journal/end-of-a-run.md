# The end of a run

## The problem

A program goes on after its last phase, and after the last barrier: it prints, or writes a file for each rank. No abort undoes those lines.
Release 0.3.0 took a run for a success unless rank 0 was lost there, or some host remembered a failure. Four scripts showed what that missed:

- Another rank was killed after the barrier, or just before it. Its file was missing, and the exit code was 0.
- The only host that knew of a failure lost its disk. The run then passed for finished.
- A lost rank 0 always needed `--resume`, and `drop` failed although its work was saved.

## The rule

A run has succeeded only when every member of its last barrier has exited with 0, with the rank and size that it was ever told outside phases.
Launchers note only that. A run without a note is unfinished.

| What happens | What the job does |
|---|---|
| A worker dies before the barrier, and is restarted | Nothing new: it replays the program, and the ranks are the same. |
| A member is killed after the barrier | All workers replay the program, at most `--max-restarts` times. |
| A member was told another rank or size than it has at the barrier | It exits there, and all workers replay the program. |
| A worker that was a member since the last commit is none at the barrier, or the job has grown and the end has asked for the size | The job fails, and says that the first try's files may remain. |

## Options

**How to replay.** A new job with `--resume` would need new launch ids, which the hosts' offers and notes use. It would also have to be right for guests, visits, readers, `--from` and `--start-over`,
and it would wait out `--start-timeout` for a listed host that was lost earlier. So the replay takes back the job's end in the ledger (`replay_end`). It is then the same job, whose workers have all
been restarted, and that case exists already. The record keeps the last members for this, so the view change waits for just those.

**Restart only the workers with an old rank, before the barrier.** That generalizes what rank 0 did, and is cheaper. It was dropped on paper: if a host joins in the middle of the list, one worker may still be writing
under its old rank while another has written under that rank already. After the barrier, every process of the first try has exited before the second begins.

**Fail whenever the size has changed since the program asked.** That is the shortest rule. But `if job.rank == 0: print(job.size)` in a program's first lines would then fail every job that loses a machine,
hours later. So a change in an earlier phase only causes a replay. It fails the job only if a worker has kept a rank that no longer exists, and has asked for a size, be it the new one (which the independent check found missing): such a program may have written
a part that no replay replaces. A rank alone selects no part of the data.

**Who gathers.** If every launcher read all tallies, 400 hosts would read 160,000 keys in each round. So rank 0's launcher reads them, and writes one verdict. Nothing is decided by silence except failure.

**How often.** At first only `--max-restarts` bounded the replays. The outside check gives that a large value, and a rank 0 that always died kept its job replaying five times a second. Ten is now the most.

**Our own commands** have nothing to do after the barrier but to hand over a result, which each worker has. So one result is enough, and they wait for nobody. If no worker has given it, the end is replayed.
`drop` gives its result before the barrier.

## The model

[ending.pml](../tests/model/ending.pml) has three hosts and three faults: kills, failures, lost hosts, and launchers that give up. It holds in 3.9 million states, and finds each of ten planted bugs.

Its first version broke the rule as first written. A host is left out, another worker writes under a third one's rank and is killed, and the host comes back. Every rank is then as it was told, but one file is wrong.
So a worker that has been told its rank also asks for a replay after two view changes, whatever its rank is now.

## What outlives the workers

At first only the workers knew with how many ranks the end had begun, and only their last answers. Both gave wrong answers:
[a kept rank](bugs/kept-rank-that-is-asked-again-gets-no-replay.md), and [a first try's file](bugs/file-of-a-first-try-at-the-end-remains.md).
Now every answer counts, the ledger lists the workers that have been members since the last commit and are gone, and each commit has its number of ranks.

A greatest size in the ledger was the first idea. The model refutes it (`COUNTS_RANKS_AND_NOT_WORKERS`): a paused worker is left out, another joins, the size is the same, and the paused one writes after the verdict.
The launchers could have kept the number too, but a named run that is started again on fewer hosts has new launchers.

## What is left

- A worker that is left out can still write late. No fence reaches a program's own files, but the job then fails.
- A machine that returns during the last phase joins at its commit. A program that then asks for the size fails, although files that are named by rank alone would all be replaced.
  If the commit's answer told the workers that a view change follows, they could wait for it, and would be told the new size.
- A rank that is kept without a size only causes a replay, or every program with `if job.rank == 0` would fail at its first loss. A file that is named by such a rank, and written before `leave`, can have a rank that is gone.
- Files that are written before the last phase are not of the end. After a loss they are written again, but those of a rank that is gone stay.
- A machine that is lost in the end now fails a job which only prints on rank 0. The library can't tell that from a file for each rank.
- `Fate` stays, although no failure is noted any more. Runs that 0.3.0 has finished must count as before, and a start that never joined must still keep `--resume` from taking the run before.
