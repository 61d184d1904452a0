# Replaying the failed run at 3 TB in small

The [run on 400 machines](scaling-0.2.md#the-full-size) met sick machines, losses and a full disk. Each fix since had been tested only by itself.

## 48 pretend hosts

tests/promises/large_cluster.py runs the main job on 8 million points. The round trip is 2 ms, and each quota is 1.35 times the clean run's mean peak.
One host has 5 Mbit/s, one loses 10% of its packets, and one is stopped nine tenths of the time. Every 2 s another pauses for 0.5 s, and one is destroyed in each step.
All hosts shared five cores. The clean run, without the switch, took 23 s. Each row is one run.

| Code | Seed | Result |
|---|---|---|
| 36e33107 | 1 | All three sick hosts were taken out. Then [`OutOfDisk` in the first step](bugs/one-of-many-equal-disks-fills-first.md). |
| With that fix, and [the wait for recalled hosts](bugs/sick-host-that-is-needed-for-its-disk-is-not-waited-for.md) | 1 | The clean run's digests, after 177 s and 9 recoveries |
| The same | 2 | **`OutOfDisk` in the first step again,** and again on the 42nd host |

**So the replay does not pass yet,** and its one success may be luck. The quota is below what the clean run's fullest disk takes without one.
That the same host fills under other faults suggests that it gets a large share of the points. That was not checked.

The two fixes were not replayed one by one. The large run's quota was tighter, at 1.23 times the mean peak, and that has not been tried.
But shares are more uneven at this size: the clean run's fullest disk has 1.46 times the mean, against 1.07 in the rehearsal on 48 VMs.

## 400 simulated machines

`sim_large_cluster_test --gtest_also_run_disabled_tests` fills an array in 16 steps, with a round trip of 2 ms. Quotas are 1.35 times the mean need, plus 512 KiB for the manifest, or 1.48 in all.
The root has a narrow link, one machine a slow processor and one a slow disk. One pauses in each step, and three are destroyed.
With both fixes it passed in its one run, of 134 s. The test expects the first two sick machines to be out, but not the slow disk's. The suite runs the same on 48 machines.
