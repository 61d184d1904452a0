# An independent reading of what the simulator does not cover

The simulator runs the protocol under a client of its own. It sees neither `src/api`, nor a second job
on the same store, nor `trees/`. Those were read for ways to lose data or give a wrong answer. Each
finding but the last has a test that failed before its fix.

| Finding | Fix |
|---|---|
| Newcomers that outwaited cut-off members began a new job, which ended the old one and replaced its run id. A later `--resume` would have redone saved phases on their own results. | Strangers who lack the last commit still close the list, but leave the run as it is |
| A paused worker that woke after a *later* job had ended took that end for its own, and exited with 0. | The ending must name the worker's launch |
| A corrupt block whose other copy was only away gave `DataUnavailable` at once. | `Absentees` |
| `--resume` gave a program the saved run's array, whatever size or type it asked for. | A replayed edit is compared with the saved one |
| `knn` and `nbody` resumed with another input of the same length, or another time step, and reported success. | `declare_task` |
| Creating or dropping an array after `leave` made the process exit with 0 on the spot. | `UsageError`, as for a handle that outlives its `Job` |
| `scratch` between two phases let `EpochAborted` escape, so a lost machine failed the job. | It recovers and tries again |
| A worker that was paused just before it created an output file truncated it on waking. One of an earlier job could write into the next job's file, or name it half filled. | A new name for each attempt: files.md |
| With pages larger than blocks, `scratch` would have wiped the frames next to those it gave back. Not reproduced: it takes a kernel with large pages. | Such frames stay mapped |

## Choices

- Strangers without the data could instead refuse to close the list. But then nobody would ever be told
  which disks are missing, since that error comes from a running generation.
- The wait for an absent holder could have been in `Fetcher`, where the error arises. But peers' requests
  and prefetches go through there, and must not stall. It is where an error would reach the program: at the
  end of a call, and in the prepare. That at first left out a merge that a holder has to make before the
  sync. Waiting there would keep a writer unanswered for longer than it takes to be accused, so such a
  merge notes the error, and the prepare raises it.
- A failed phase is not saved, so a program that catches the error and goes on can't be replayed. At first
  that was only documented, as counting failures would also turn away a replacement from a program that simply
  retries. But under equal names it was a silently wrong answer: a resumed search accepted the candidate that
  had failed. Now each saved phase bears the number of failures before it, and a replay or a worker that has
  seen another number gets a `UsageError`. Replaying the failure itself was rejected: the worker that threw got
  its own exception, whose type can't be saved, and a program may branch on that.
- The ledger remembered only the last job's launches, so a worker restarted two jobs late joined a stranger's job,
  or began one. A list of the last N would only move the limit. But a launcher locks its folder, and its workers
  die with it, so of each folder only the latest launch can be alive. Half of a launch's id now stands for its
  folder, and the ledger keeps the last of each: nothing more, while the hosts stay the same.

## What was tried and held

`bench job` on 300,000 to 600,000 points with 6 to 12 workers, 110 times: a machine lost for good, two
pauses, a crash resumed on more machines, or a quota that was too small, at random times. Both digests
always equalled the clean run's. 40 runs of `knn` and `nbody` into all four file formats, under such
faults, gave the same bytes after the first 4 KiB, where a header may hold a date. The directed tests and
1,000 seeds also pass under the address sanitizer, which `make test` spares most of them.

## Is `bench job` honest?

The generator has not changed since the baseline, and it and the stages agree with the job's definition. Two
checks could not fail, and now can: nothing looked at the masses, nor at the number of probes.

The checks between the stages are not timed, and leave points in the caches. In two runs with them and two
without (4 workers of 64 MiB), the last drift read 4,644 and 4,481 blocks against 5,179 and 5,412. That is
under 1% of the job's reads; in the other stages the runs differed more among themselves.

## Left as it is

- `--resume` knew an input by its name and length, and did not notice new contents. That has since been
  mended: see [files.md](files.md#knowing-an-input-again).
