# What the fixes of [bugs/](bugs) cost

Each bug's file has its own cost. This page adds them up, and lists what a user will notice.

## Time

ac2ff59 and 4cd2c12 ran in turn, three times each, on 32 quiet cores. The figures are medians, with their ranges.

| | ac2ff59 | 4cd2c12 | |
|---|---|---|---|
| `epocharray bench job`, s | 23.5 [21.1, 24.2] | 30.3 [29.8, 31.5] | 1.29 times |
| Its CPU time, s | 347 [335, 347] | 453 [437, 453] | 1.30 times |
| `epocharray bench sync`, median in ms | 9.9 [9.7, 10.1] | 11.7 [10.8, 12.0] | 1.19 times |
| Its 99th percentile, ms | 15.2 [14.9, 15.6] | 17.7 [17.0, 18.9] | 1.16 times |

Nearly all of the job's extra time is in the steps of gravity, which now [measure their error](gravity-measured.md). The sync's is mostly in the prepare, which checks the worker's files.

Both ran on one host. Between hosts, [signing each frame](bugs/stranger-relays-the-handshake.md) about doubles the CPU time of a block that is sent without `--tls`.
No job was timed on separate machines. The figures in docs/benchmarks.md and docs/scaling.md are from before the fixes.

## Stores and runs of earlier versions

- The ledger's format is 2. Format 1 is read, and is raised by the first job, after which earlier versions refuse the store. The workers' protocol has version 8, so versions can't be mixed in one job.
- A run that ac2ff59 stopped is resumed only with `--resume`: a plain start begins it anew, since its command was not recorded.
- Some such runs are refused, because their phases have changed: `fof`, `pairs`, `match`, an output that was being named, and `nbody` in a nearly uniform box of over 262,144 bodies.
  That refusal comes after the format was raised, so neither version can then finish the run. Its arrays and snapshots are intact.

## What a user will notice

| Now | Way out |
|---|---|
| With `--hosts`, the same command does not start an unfinished run again by itself | `--resume`, or `--start-over` |
| `--resume` refuses a run of other arguments, except for `nbody` | `--resume-changed` |
| All hosts need the same words after `--` | A wrapper before them, or a variable |
| A `--dir` that hosts share, or on a network file system, is refused | `--shared-disk` |
| A `--dir` in or below a folder that another user can write to is refused | `EPOCHARRAY_TRUST_PARENTS=1`, for the folders above it |
| A reopening or an export does not go back behind a commit of which a record tells | `--back-to-epoch N` |
| A secret needs 32 bytes, in a file that only its owner can read | The printed command |
| Workers with a NAT between them can't prove the secret without TLS | `--tls` |
| A job's end waits until lost copies are rebuilt, and fails if they can't be | |
| A ledger of one member whose host was rebooted waits for the job's other hosts | `--rebuild-ledger` |
| `OutOfDisk` comes while up to 256 MiB are free | |
| A program's first creations, resizes and drops commit with its first sync, and not at once | |
| Bodies are not taken to be at rest, or to have masses of 1, beside text or unreadable columns | `--velocity 0`, `--mass 1` |
