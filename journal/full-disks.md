# A full disk must not end a job while the others have room

## The problem

Release 0.3.0 retried a phase after one disk had filled, and spared that disk. It still ended jobs:

- on hosts with five or more workers. Each worker needed two retries of its own, and a job had eight.
- before the first saved phase, and in programs that call `sync` themselves, where it did not retry at all.
- in 5 of 56 trials in which another program filled a disk, with one or two workers on each host. Nobody knew why.

We first wrote the oracle, `FullDisks.OneNeverEndsTheJob`. It draws 200 jobs on 3 to 5 machines of 1, 2 or 10 workers, and fills one machine for good at a random moment.
The old code ended 73 of them. 59 of those had no room for a new store's files, and 5 of the rest had at most two workers on each machine.

## Why a disk that others had filled ended the job

On real ext4 disks that were filled to the brim, the log showed three failures in a row. The first two were for blocks, and moved half of the copies away, and then all.
The third was for the **manifest**, which a worker must write at every commit even if it holds no block. Sparing can't cure that, and a fourth failure was final.
So the job lived only if some room had come free by then. The launcher gives up its reserve only once, and the other program may take that too.

This is inferred from those logs and from the simulator. In 46 real fills the old code always got through, many of them on its last retry, and the logs of the five are gone.

Three more causes were found on the way:

- Only an extent whose two copies were in place was relieved, and of one copy only. So a second full disk, or a lost machine beside a full one, kept rewrites on a full disk.
- A table of claims that could not spill threw `OutOfDisk` to its caller alone, so that disk was never spared. We found this by reading, and it has no test of its own.
- A full host can't run its member of etcd, and each generation's first commit waited 20 s for that voter. With an abort in most epochs, a job of three hosts made fewer than six commits in 70 s.

## The design

- A full file system spares all workers of its machine at once, and retries are counted by machine.
- A full quota first spares only its worker. A second worker of that machine, or a third failure, spares them all.
- Both copies of an extent may move at once. The new replicas then rebuild it from the spare copies, as in a drain.
- If a spared machine fails again although others have taken its copies, that counts as an error of that machine. The second such error excludes it, with the usual back-off.
- The wait for a voter is not repeated for the same machines.

## What we tried, or weighed

| Option | Result |
|---|---|
| Always spare the whole machine | Not built. With three hosts, one worker at its quota would send all new data to the other two, which fails where sparing one worker fits. |
| Exclude at the third failure, whatever the others' room | Not built. If all disks are nearly full, the repairs don't fit, and the program could no longer drop an array. |
| Move an only copy once an earlier attempt has rebuilt the other | Failed on the first and fourth seeds of the tests with a loss and with two full disks. The rewrite fills the disk before any repair ends. |
| Keep the limit of a third of all workers | Dropped. It refuses two full disks of four, and one large host among small ones. |

## Results

The oracle's 200 jobs all finish.

On 3 to 5 pretend hosts with ext4, and 1, 2 or 10 workers each, another program filled a disk 222 times: up to the workers' headroom, to the brim, or to the brim again every 20 ms.
The programs had phases or their own syncs, and rewrote an array or appended to it. No job ended, and every value that was read back was right.
The next six commits took 2 s in the median and 37 s at most, on a busy machine. The slow cases are those in which the full host lost its member of etcd.

## What remains

- A job that fits nowhere now tries up to eight machines, each a few times, before it gets `OutOfDisk`. It had eight retries in all.
- A host whose disk is so full that the launcher can't make its folder does not start. A new store needs all of its listed hosts, so that job does not begin.
- Commands that only look after a store, such as `drop`, move no copies, and spare no disk.
