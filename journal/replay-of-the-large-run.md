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
| 732e1ae9 | 2 | No verdict: the switch had not been built. |
| The same | 2 | No disk had filled by the third step, though one reached 46 of 50 MiB. Then the script failed, for a missing import. |
| With the first form of the [backstop](bugs/one-of-many-equal-disks-fills-first.md#the-backstop) | 2 | The clean run's digests, after 397 s and 9 recoveries. One disk filled three times. |
| With the backstop | 2 | The clean run's digests, after 108 s and 8 recoveries. Disks filled twice. |
| The same | 1 | The clean run's digests, after 125 s and 12 recoveries. Disks filled five times. |
| The same | 3 | The clean run's digests, after 396 s and 12 recoveries. Disks filled at least five times, and the sick hosts were taken back. |

In the last three runs the script itself reported other digests, since it was given the clean run of an earlier build, from before changes to the solver.
A clean run of their own build then gave their digests, 2f0877640327512d and d1349c88f05f665c. Builds shared the cores, so the times say little.

So all three seeds finish, and each needed the backstop. The quota is below what the clean run's fullest disk takes without one.

The fixes were not replayed one by one. The large run's quota was tighter, at 1.23 times the mean peak, and that has not been tried.
But shares are more uneven at this size: the clean run's fullest disk has 1.46 times the mean, against 1.07 in the rehearsal on 48 VMs.

## 400 simulated machines

`sim_large_cluster_test --gtest_also_run_disabled_tests` fills an array in 16 steps, with a round trip of 2 ms. Quotas are 1.35 times the mean need, plus 512 KiB for the manifest, or 1.48 in all.
The root has a narrow link, one machine a slow processor and one a slow disk. One pauses in each step, and three are destroyed.
With the first two fixes it passed in its one run, of 134 s. The test expects the first two sick machines to be out, but not the slow disk's. The suite runs the same on 48 machines.
