# A step as a log of its forces

A step of the main job writes 92 bytes a point and sends 52, nearly all of it for two copies of the moved points. A force is right to 5e-4, so its low bits are noise.
A step could instead save its rounded forces with two copies, and keep the next tree as a derived array. [derived-arrays.md](derived-arrays.md) had refused a like idea for its disk space.

**It is built, and off by default.** Within three times the array it gains little, and it gains nothing in a job of three steps. With disks of 4.1 times the array, a long run writes 26% less and sends 37% less.
`EPOCHARRAY_DISK_FOR_FORCE_LOGS` turns it on.

All runs were made once, on four cores of a machine with a load of 80 to 240. So trust the bytes. Wall times are provisional, and CPU times vary by a fifth: step 1, whose code is the same, took 1,438 to 1,701 ns.

## First a stand-in: one copy of each step's tree, and no log

`bench/stragglers/run.py equal --hosts 8 --steps 3`, with the trees of steps 1 and 2 declared as derived. Both ran at once, and gave the same digests.

| Bytes a point sent; seconds | Step 1 | Step 2 | Step 3 | Job | Job, written |
|---|---|---|---|---|---|
| Two copies | 73; 57 | 68; 46 | 58; 26 | 273; 161 | 424 |
| One copy | 33; 57 | 43; 33 | 64; 35 | 216; 173 | 339 |

The seconds say nothing: the load, which is the same in both, took 10 and 24 s. The bytes say that a tree without backups costs its readers 6 to 15 more bytes of halo, and saves 40.

## The log

A group of 16 consecutive accelerations is rounded to a power of two, at most 2^-12 of its weakest at the default accuracy, and stored as offsets. That takes 5.2 bytes a point on the disk, with the arrivals' places and the last block's rest.
The bits follow `--accuracy`, so that the rms of the rounding is at most an eighth of it for any field. The solver works more finely above 0.85 of it, and 0.85 + 0.125 is below 1, so the solver needed no change.
`bench job` judges the accelerations that are applied. Its worst rms was 6.3e-4 and 6.5e-4 with logs, and 6.4e-4 without. Potentials are not rounded.

The library applies the kick, by a `KickLaw` that is stored in each log. We first thought of letting the caller's kick call a rounding function. But then a kick that also changed something else would show only at a loss.

**GCC 12 dropped a rounding.** The first replay inlined the kick before the drift. The vectorizer then folded float64 to float32 to float64 into nothing, and every point was off by its last bits.
The cluster test did not see it, since its numbers were exact in float32, and the unit test had pinned the wrong digest. The main job's probes did. Now a step and its replay call one compiled loop,
and a unit test compares a replay with separate loops. [one-pass.md](one-pass.md) had met the same bug.

A replay's only call of libm is `fmod`, for a point that leaves a periodic box, and its result is exact.

## The disks decide the design

In bytes a point, the main job has 84 for a base, 42 for a derived tree, and 23 for the old sources, which halos need until a step's end. Each step adds 10 of log and 4.5 of migrants. The nodes of two trees take 8, and 201 are allowed.
The old sources have one copy, so their base must stay until the step has ended.

| Design | Peak | Written in a steady step | |
|---|---|---|---|
| Two copies | 184 | 92 | measured |
| Renew a quarter of the base in each step, from the new tree | 215 | 80 | derived |
| The same from the old tree, whose commit can free the old base at once | 208; or 203 if arrivals are copied into the logs | 82; 86 | derived |
| ... a third | 196 to 198, before any slack | 89 to 93 | derived |
| Two derived trees, and then a step that only logs, and a replay into a new base | 199 to 203 | 74 | measured |
| One derived tree, and then the same | 176 | 81 | measured |
| Three derived trees, and then a usual step | 272 | 68 | measured |

The plan had been to renew a part of the base in each step, with a peak of 184. That figure seems to leave out the migrants, which a replay needs for as long as their log, and the part of the base that exists twice.
Where renewing in parts fits, it writes as much as two copies do. It also needs sources that change under a derived array. So it was not built.

We had expected 196 for two derived trees, and measured 3.03 times the array. A bucket can discard only whole extents of derived states, which leaves a quarter of them, and the workers peak at different times.
The margin now refuses that case. So with three times the array every second step is a replay, which gives most of the gain back.

## What it gains

`bench job --workers 4 --machines 4`, 15 million points. Each cell has the bytes a point written, read and sent, and the CPU ns.

| Disks allowed | A step with a derived tree | The step that makes a base | Mean | 12 steps | Peak |
|---|---|---|---|---|---|
| Off | | 92; 75; 53; 1,040 | 92; 75; 53; 1,040 | 1,222; 884; 683; 13,150 | 2.75 |
| 3 | 61; 74; 21; 860 | 102; 127; 68; 1,170 | 81; 100; 45; 1,020 | 9 steps only, in which a usual one took 1,000 ns | 2.70 |
| 3.1, as it first was | 60; 75; 24; 1,060 | 102; 135; 70; 1,420 | 74; 95; 39; 1,180 | 1,062; 1,075; 565; 14,740 | 3.03 |
| 4.5 | 60; 74; 25; 1,140 | 92; 75; 61; 1,100 | 68; 74; 34; 1,130 | 999; 884; 509; 14,260 | 4.07 |

With `--unkind`, 7.5 million points and caches of 64 MiB, the disks have no room for a step in one pass. So a usual step takes two, and a log gains more.
Its peak is far beyond three times the array. By our sums, a value of 3 leaves it on the usual path.

| Disks allowed | A step with a derived tree | The step that makes a base | Mean | 7 steps | Peak |
|---|---|---|---|---|---|
| Off | | 182; 132; 106; 1,230 | 182; 132; 106; 1,230 | 1,264; 897; 739; 9,470 | 2.88 |
| 5.5 | 77; 138; 49; 1,300 | 119; 149; 104; 1,410 | 87; 141; 62; 1,330 | 886; 913; 560; 9,990 | 5.14 |

The first row is a run in which we had meant to log. It showed that we asked for a log only where the usual single pass fitted too.
Part of the second row's gain is that single pass, which so much disk would allow without a log.

At 3.1, a step that replays takes 860 ns to log, and 555 to replay three steps and write them. A worker's memory beyond its cache rose from 40 to 45 MiB, since logs are built and read on the heap.

**Between hosts.** The same rig with 6 steps, and links of 3 MB/s, so that they set the pace on the crowded machine too. The two jobs ran at once.

| Bytes a point sent; seconds | Step 2 | Step 3 | Step 4 | Step 5 | All four |
|---|---|---|---|---|---|
| Off | 69; 58 | 76; 63 | 73; 60 | 71; 57 | 288; 238 |
| 5 | 45; 45 | 55; 49 | 58; 49 | 87; 71 | 244; 214 |

That is 0.90 of the time, and the time follows the bytes. Halos are why it is no more. With caches of 64 MiB they take about 30 bytes a step beside their backups, and 48 without, mostly for blocks that are fetched again.

**Three steps gain nothing.** Step 1 stores the neighbours, and so makes the base. A derived tree in step 2 would save 32 bytes. But the last step must have two copies and no recipe, so it could no longer write only its changes.
It would write 23 more, and within three times the array a log and a second pass too. So a history begins only if the next step rebuilds the tree as well.

## Why it is off

It breaks the promised bound on the disks or gains little, it saves no CPU that we could measure, and a slow machine's only copies have no other source.

## What is left

Built and checked:
- The format, with its digests pinned. Derived trees, and both ends of a history, in `bench job` and in `nbody`'s global steps.
- tests/cluster/test_logged_steps.py: a loss in a kick, a sort, a replay and between the passes; a second loss and corrupt blocks during a remake; a resume, a checkpoint and a drain among the logs.
- By hand: a job that 0.3.0 had begun was killed in its second step, and resumed with logs. `nbody` in a periodic box lost a machine and no bit.
  So did small main jobs with eight kills and restarts each, and with four of seven machines lost for good in turn.

Not done:
- No times on a quiet machine, none of `nbody`, none with slow hosts, and none of what a loss costs. The hard catalogues were not run with logs.
- Nobody else has attacked it. The simulators don't run the tree codes, so they don't cover it. The protocol is unchanged: the API only lets a making fill its last source.
- A checkpoint among the logs holds the derived tree, the base and the logs as they are. It does not first give the points two copies.
- A plain `Kick` on a tree with a history is right, but may pass the limit on the disks. A remake may take its bucket's memory from outside the cache.
- A run that is abandoned between two histories may leave a tree named `.tree2` or above, which the next run does not replace.
- The variable has no effect where a bucket, at 144 bytes a point, does not fit a thread's memory.

The next steps, in order:
1. Time 12 steps with 4.5 on a quiet machine and on real hosts. If that does not reach 0.85, stop here.
2. Keep fetched halo blocks on the reader's own disk, or more of them in its cache. Between hosts that is now the larger part of what a step sends.
3. Give the base and the logs one copy, on another machine than the bucket's. One loss then takes either the tree or its history, never both. That frees about 55 bytes of disk and halves the cost of a renewal, so that
   renewing a sixth in each step would fit, and write about 63. It needs the commit to check that pairing, and a new base after the loss of a history.
4. Cut the groups at the leaves' own groups, for about 0.3 bytes.
