# What the fixes of [bugs/](bugs) cost

Each bug's file has its own cost. This page adds them up, and lists what a user will notice.

## Time

ac2ff59 and cb6bf25 ran in turn, three times each, on 32 quiet cores. The figures are medians, with their ranges.

| | ac2ff59 | cb6bf25 | |
|---|---|---|---|
| `epocharray bench job`, s | 22.1 [20.4, 22.2] | 28.9 [28.0, 28.9] | 1.31 times |
| Its CPU time, s | 324 [323, 335] | 429 [427, 429] | 1.32 times |
| `epocharray bench sync`, median in ms | 9.7 [9.7, 9.9] | 11.7 [11.7, 12.0] | 1.22 times |
| Its 99th percentile, ms | 14.9 [14.9, 17.0] | 17.3 [17.0, 18.9] | 1.16 times |

Nearly all of the job's extra time is in the steps of gravity, which now [measure their error](gravity-measured.md). The sync's is in the prepare, which checks the worker's files, and in the [second record of the commit](bugs/lone-disk-without-its-last-record-goes-back-a-commit.md).

7d4f477 ran against ac2ff59 in the same way. `bench sync` took 11.0 ms [10.5, 11.0] for 9.2 [9.0, 9.7]. The whole command `bench job`, from its start to its exit, took 52.7 s [49.3, 53.8]
for 49.6 [47.5, 51.8]. That is another measure than the table's, so the two ratios can't be compared. Gravity in a periodic box, which later fixes have slowed, was not timed there.

The fixes from 46f49e0 to 08db0ac ran in the same way. Both gave the same digests.

| | 46f49e0 | 08db0ac | |
|---|---|---|---|
| `bench job`, s | 29.0 [26.6, 30.0] | 30.6 [28.9, 30.8] | 1.06 times |
| `bench sync`, median in ms | 11.2 [11.2, 12.3] | 11.7 [11.7, 12.5] | 1.04 times |
| `bench mixed` on 16 workers, thousand checkouts a second | 887 [857, 965] | 867 [866, 889] | 0.98 times |
| Its 99th percentile, µs | 179 [179, 183] | 213 [204, 218] | 1.19 times |

Only in the last row are the ranges apart. The likely cause is the [thread that reads datagrams](bugs/forged-datagrams-share-the-thread-of-heartbeats.md), which was not timed alone.

At the end, ac2ff59 and 113e6e5 ran in the same way. They found the same neighbours. The motions differ, as gravity now measures its error.

| | ac2ff59 | 113e6e5 | |
|---|---|---|---|
| `bench job`, s | 22.6 [19.2, 22.6] | 31.2 [27.6, 31.9] | 1.38 times |
| Its CPU time, s | 325 [308, 334] | 459 [428, 459] | 1.41 times |
| `bench sync`, median in ms | 9.9 [9.7, 10.1] | 12.5 [11.0, 12.5] | 1.27 times |
| Its 99th percentile, ms | 16.2 [15.9, 16.6] | 18.5 [16.2, 18.5] | 1.14 times |

All ran on one host. Between hosts, [signing each frame](bugs/stranger-relays-the-handshake.md) about doubles the CPU time of a block that is sent without `--tls`.
No job was timed on separate machines. The figures in docs/benchmarks.md and docs/scaling.md are from before the fixes.

## Stores and runs of earlier versions

- The ledger's format is 2. Format 1 is read, and is raised by the first job, after which earlier versions refuse the store. The workers' protocol has version 8, so versions can't be mixed in one job.
- The launchers also [change the URLs of etcd's members](bugs/another-port-strands-the-ledger.md), so an older store on three hosts or more must run once on its old port.
- A run that ac2ff59 stopped has no recorded command. So [`--resume` is refused](bugs/old-run-is-closed-to-both-versions.md), and that version can still finish it. On several hosts
  [a plain start is refused too](bugs/plain-start-repeats-an-old-run.md). `--start-over` begins anew.
- `--resume-changed` tries to go on with such a run. That fails if its phases have changed, as for `fof`, `pairs`, `match`, an output that was being named, and `nbody` in a nearly uniform box of over
  262,144 bodies. The format has been raised by then, as the first refusal warns. The arrays and snapshots are intact.

## What a user will notice

| Now | Way out |
|---|---|
| With `--hosts`, the same command does not start an unfinished run again by itself | `--resume`, or `--start-over` |
| Nor does it [after an `export`](bugs/hosts-brought-back-after-an-export-begin-again.md) of that run, [even with a `drop`](bugs/hosts-brought-back-after-an-export-and-a-drop-begin-again.md) | `--start-over`, or `--resume` before you export |
| `--resume` refuses a run of other arguments, except for `nbody` | `--resume-changed` |
| All hosts need the same words after `--` | A wrapper before them, or a variable |
| A `--dir` that hosts share, or on a network file system, is refused | `--shared-disk` |
| A `--dir` in or below a folder that another user can write to is refused | `EPOCHARRAY_TRUST_PARENTS=1`, for the folders above it |
| A reopening or an export does not go back behind a commit of which a record tells | `--back-to-epoch N` |
| A secret needs 32 bytes, in a file that only its owner can read | The printed command |
| Workers with a NAT between them can't prove the secret without TLS | `--tls` |
| With `--etcd`, a store whose folders [were all copied](bugs/copy-of-a-store-shares-the-sites-ledger.md), or moved to other file systems, does not start | The printed `--rebuild-ledger`, once |
| With `--etcd`, [the second of two copies](bugs/older-copy-shares-the-sites-ledger.md) that look alike does not start, though it may be the original. Nor does a store all of whose hosts were renamed, or a host whose `--port` is not the job's | The printed `--rebuild-ledger`, once; the job's `--port` |
| With `--etcd`, a host does not start on a copy of its folder [while the original is still there](bugs/refused-copy-mixes-with-the-original-in-a-sites-etcd.md) | Move that away |
| A host whose folder was copied to another `--dir` does not start [while the old one lies where the other hosts have theirs](bugs/job-on-a-copy-takes-over-a-folder-of-the-original.md), also [with `--etcd`](bugs/older-copy-and-its-original-share-a-first-job.md). Nor does a host that was away while another got an empty `--dir` beside its old folder | The printed `mv` |
| A first host that is started after its job's end [replaces a shared `--report`](bugs/failed-job-leaves-the-report-of-the-job-before.md) with that of its failure | |
| A job's end waits until lost copies are rebuilt, and fails if they can't be | |
| A ledger of one member whose host was rebooted waits for the job's other hosts | `--rebuild-ledger` |
| `OutOfDisk` comes while up to 256 MiB are free | |
| A program's first creations, resizes and drops commit with its first sync, and not at once | |
| Bodies are not taken to be at rest, or to have masses of 1, beside text or unreadable columns | `--velocity 0`, `--mass 1` |
| A host that joins, or a `--resume`, must have the run's environment, working folder and named files | The printed `--may-differ` |
| A program that has failed is not resumed unasked once it has been mended | `--resume-changed`, or the printed `--may-differ` |
| A host that has left behind the value that another has now starts no job with it, unless all come straight from a job that has succeeded | The printed `--may-differ` |
| A host is not added to a job whose hosts have another `--dir`, if both have theirs in one variable | The printed `--may-differ` |
| On several hosts, the ledger of an older version's store is not rebuilt unasked for `ls` or `verify` | `--start-over` |
| On several hosts, our own commands are held to their working folder if they name a file by a relative path | `--may-differ PWD` |
| If no host exited with 0 from a finished run, the same command does not begin again by itself | `--resume`, or `--start-over` |
| On several hosts, a run that lacked file descriptors does not begin again by itself | `--resume`, or `--start-over` |
| A launcher exits with 0 only after the program has ended on rank 0's host | |
| Two hosts that are cut off from etcd together stop the job at once, and not at its next fault | |
| An empty `--dir` at another place does not vouch for a host | `--rebuild-ledger` |
| With an old disk, a job starts only after the other copies of its blocks have been read | |
| A program that calls `sync` itself is refused on a resume if it resizes or drops an array before its first step | Call `recover` before the first step |
| The catalogue with its attributes is limited to 128 MiB | |
| A compressed chunk of HDF5 that does not fit the cache is refused | The `--cache` that the error names |
| A piece of a snapshot whose header counts more particles, and no files, is refused | Set its count of files to 1 |
| A cut-out named `NAME.NUMBER.hdf5` that has kept its snapshot's totals is refused | Name it otherwise |
| A wildcard must name all files of a catalogue of haloes | |
| An HDF5 dataset, or a source of a virtual one, that was never written is refused | Write its zeros, or leave it out |
| A CSV file that begins with `0,1,2,...` is refused | A line of names |
| A CSV line such as `#Vega,1,2` among rows that begin with a name is refused | Quotes for a row, a space after `#` for a comment |
| An unsigned column of FITS that astropy wrote with a small `TNULL` of the user's is refused | The keyword that the error names |
| netCDF's missing floats become NaN, and its packed variables are refused | Save them unpacked |
| A CSV output whose names [would be read back as a row](bugs/exported-csv-with-a-number-for-a-name-gains-a-row.md), even in quotes, is refused | Another format |
| An integer's [null value](bugs/exported-null-becomes-a-number.md) is an empty field in a CSV output, and gives a .npy output a comment | |
| Each worker opens each piece of a snapshot once more for each kind, and [reads the first positions](bugs/repacked-copy-passes-for-a-missing-piece.md) of pieces with equal counts, which inflates a chunk of each if they are compressed | `import` it once |
| A catalogue in several files whose haloes [don't add up to its header's total](bugs/copy-in-place-of-a-piece-passes.md) is refused | Correct that number |
| A header whose [units don't convert to the columns'](bugs/converted-positions-keep-the-old-box.md) is refused where its box or time is needed | `--box`, `--units`, or no header |
| `nbody` refuses a wildcard that [would match its own snapshots](bugs/wildcard-takes-in-the-runs-own-snapshots.md) | Another folder for the output |
| `nbody` refuses units in which [the pull on the heaviest body](bugs/pull-on-a-heavy-body-underflows-float32.md) is below 1.4e-45 / accuracy, without G, or [cancels to less](bugs/cancelling-pulls-underflow-float32.md) and is lost | Other units |
| Under `mpirun`, a job [survives a node](bugs/mpirun-ends-the-job-when-a-node-fails.md) only with options that make its exit code useless | `epocharray status` |
| A CSV output with [text that only looks like numbers](bugs/text-of-digits-is-changed-by-csv.md), such as `007`, has it in quotes, or [under unusual names](bugs/comment-on-text-misleads-other-readers.md) begins with a comment | Plain names, or `comment="#"` for pandas or astropy |
| `nbody` asks for the softening of a table of several kinds [without `PartType`](bugs/table-without-its-kinds-gets-the-wrong-softening.md), and `--keep` always keeps that column | `--softening`, with a length for each kind if the rows are in order |
| A result that has kept its header but [lost its positions' unit](bugs/positions-that-lost-their-unit-keep-the-old-box.md) is refused | `--units`, or save the `QTable`, in HDF5 with `serialize_meta=True` |
| Where each host has its own copy of an input, each copy is read once more | A shared file system |
| A launcher needs about one descriptor for each worker of the job | `ulimit -Hn` |
| An added host whose cache is too small for the work leaves, and the job goes on | A larger `--cache` there |
| Gravity leaves threads idle if each has under about 11 MiB of cache, or [in a box](bugs/periodic-gravity-passes-the-memory-bound-in-a-small-cache.md) 22 MiB, and more at a fine `--accuracy` | A larger `--cache` |
| A host that hears from no other of its job keeps trying, and does not end by itself. So does one that is started without reach of the ledger, while it hears the job at work | Stop it |
| After steps with `--open`, [the output of `nbody` has no box](bugs/nbody-in-open-space-keeps-the-old-box.md) | `--box` |
| In a disturbed or random box, [a few points leave the mesh](bugs/accuracy-missed-at-a-neutral-point-on-a-mesh.md), and the forces may take 2.5 times as long | |
| Writing back a Python view is refused while a memoryview or a masked array still shows it | Write a copy |
| A thread that gives a reduction or an attribute while another is in a sync gets `UsageError` | Wait for it before the sync |
| Python refuses to reduce an array that is masked in part | `.filled()` |
| An output array [is written twice](bugs/interrupted-nbody-leaves-zeros-for-its-input.md), and the one that it replaces keeps its space until the end | A larger `--disk`, or a file |
| `nbody` refuses a snapshot's table whose [kinds were sorted, cut or joined](bugs/sorted-snapshot-table-loses-its-softening.md) | `--softening`, or sort by `PartType` |
| A `SkyCoord` that moves in ICRS [is refused beside velocities or a box](bugs/skycoord-is-turned-and-its-velocities-are-not.md) | `coordinates.icrs`, or plain positions |
| A worker has one more thread, and under a flood of datagrams its small reads go by TCP | `ulimit -u` |
| In Python, [a task that a phase's body has given to a `ThreadPoolExecutor`](bugs/thread-of-an-aborted-attempt-writes-in-the-next.md) can't write once that body has raised. If it goes on serving later attempts, the phase fails | Submit it in each attempt, or outside any phase |
| While another program has a worker's file [open for writing](bugs/store-through-an-open-mapping-leaves-one-copy.md), each sync reads all of that worker's blocks | Let it open the files only for reading |
| A rebuild [refuses a disk with a saved commit that an earlier reopening lacks](bugs/rebuild-follows-a-reopened-copy.md), and [so does a job](bugs/folder-of-a-reopened-copy-undoes-one-commit.md) | Move the copy's folders away, or `--back-to-epoch` |
| If a program's own threads write or contribute in a phase, [an abort in its body costs two retries](bugs/work-left-in-a-queue-counts-twice.md), and not one | `Phase::for_each` |
| So it does [in a program that calls `recover`](bugs/work-left-before-recover-counts-twice.md): the first retry's `sync` throws `EpochAborted` | Retry in a loop |
| In Python, a task of an aborted attempt [keeps the rows that it rewrites in memory](bugs/late-task-that-reads-its-writes-never-ends.md) until it ends | Iterate on a copy, and write once |
| After an uncaught exception, [a Python worker waits only 5 s for its other threads](bugs/uncaught-error-waits-for-ever-for-a-thread.md) | Catch the exception, and wait for them |
| A replay [calls a loop's `describe` even if it reads arrays](bugs/loop-described-by-an-array-is-not-checked.md), and refuses another count. The loop saves up to 16 KiB more | Give it the same items |
| If `describe` has read more, a replay [reads up to 1024 blocks of that again](bugs/loop-described-by-a-large-array-is-not-checked.md). The loop saves up to 36 KiB more | Give it the same items |
| A loop whose [`before_sync` writes on other threads](bugs/before-sync-with-threads-hangs-a-long-loop.md), or [is slow while an item's thread first writes](bugs/workers-spoil-a-loops-saves-in-turn.md), may have a save rolled back, and its items then no longer overlap saves | Write on the thread that calls `before_sync` |
| A true integer in one kind of a snapshot that [equals another kind's null value](bugs/later-kinds-null-value-becomes-a-number.md) is refused | Give the kinds one null value, or read one at a time |
| `nbody` refuses the header's G for [masses or velocities that have lost their unit](bugs/masses-that-lost-their-unit-keep-the-old-g.md) | `--units`, or keep the units |
| In Python, a file's unit [whose `h` may be an hour or the Hubble parameter](bugs/rate-per-hour-from-a-file-gets-the-hubble-parameter.md), such as `g/h`, comes back unrecognized | Give the column its unit |
| Positions [in `ckpc` or `cMpc`](bugs/comoving-unit-keeps-the-old-box.md) don't get the box of a header that is in another unit | `--units`, or `--box` |
| Positions or velocities [in a unit that is not understood](bugs/unit-that-is-not-understood-keeps-the-old-box.md) don't get the header's box, softening or time, unless it is plainly the header's unit | `--units`; finish a stopped run with the older version |
| A `match`, `fof` or `pairs` with [pairs just on the radius or an edge](bugs/match-and-fof-miss-a-pair-on-the-radius.md), which an older version has stopped, may [be refused](bugs/resumed-match-aborts-on-an-older-count.md) or mix both versions' rounding | Begin again, or finish it with that version |
| [Bare numbers under a new name](bugs/renamed-bare-numbers-keep-the-old-box.md) in a result don't get its header's box, time or G | `--units`, or keep the units |
| In Python, the array of bodies from `nbody` [keeps its units, box, G and time](bugs/returned-bodies-lose-their-g-box-and-time.md) for the next call | `np.asarray(bodies)` has none |
| `nbody` asks for the softening of a table of one kind [to which rows were added](bugs/stacked-outputs-get-the-last-ones-softening.md) | `--softening` and `--kernel` |
| The positions in pieces of a snapshot that have equal counts are [read once more](bugs/sorted-copy-passes-for-a-missing-piece.md), to find a sorted copy | `import` it once |
| A host that has not seen its job save anything [prints `--ask-after-epoch`](bugs/printed-command-guesses-whether-to-resume.md), which may take one more start | Add `--resume` or `--start-over` |
| The `--resume` of a command refuses [a finished output that has another size or time](bugs/resume-claims-another-runs-output.md) by now | Put the file back, or begin again |
| A program that is resumed just at [the refusal of `match` for lack of room](bugs/match-remembers-that-the-disk-was-full.md), catches it again and goes on can no longer be replayed | Let it end, make room, and resume |
| On a file system [without leases](bugs/mapping-without-leases-leaves-one-copy.md), such as NFS, each sync reads the whole store: 2.6 s for 20 ms with 690 MB | Use a local disk, or set `EPOCHARRAY_NO_MAPPED_WRITERS` |
| An output is [copied once](bugs/paused-write-reaches-a-finished-output.md) if a worker that was writing it has fallen silent | |
| The `--resume` of a program refuses [an output that another run has replaced](bugs/resumed-program-claims-another-runs-output.md) | Put the file back, or `setfattr -x user.epocharray.run FILE` |
| On several hosts, workers [whose disks keep failing](bugs/host-with-a-failing-disk-outlasts-its-job.md) are restarted past twice `--unavailable-timeout` only while the job goes on | A longer timeout |
