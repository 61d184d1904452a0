# What the fixes since 0.2.0 cost the main job

`bench job --workers 8 --machines 4 --threads 4 --cache 256MiB`, with 60 million points, on one idle machine of 32 cores. The two builds ran in turn, after one warm-up each.

| Commit | The job's own time, in s | CPU time with the checks, in s |
|---|---|---|
| 5cf8f16e | 21.6, 22.0, 25.1 | 811, 783, 772 |
| 5d8d6ee2 | 24.6, 20.3, 22.3 | 784, 774, 779 |

All answers were right, and no difference shows. One host uses no TLS, so this says nothing of its cost, nor of that of unequal quotas or a site's etcd.

## At 0a5bfa3c

The same machine type and job, three runs of each build in turn, without a warm-up. The four hosts are loopback addresses, with two workers of four threads each, and 30 million points.

| | 5cf8f16e | 0a5bfa3c |
|---|---|---|
| `bench job`, s | 24.6, 25.7, 26.2 | 24.6, 24.4, 24.5 |
| `bench sync`, median in ms | 7.9, 7.9, 8.7 | 9.0, 8.5, 9.0 |
| Its 99th percentile, ms | 12.5, 13.7, 18.5 | 17.0, 14.6, 15.6 |
| The job on four hosts, without TLS, s | 8.5, 9.4, 9.2 | 9.6, 9.4, 9.7 |
| The same with TLS, the new default, s | | 9.8, 9.6, 10.0 |

All answers were right. On one host the job takes no longer. A sync takes about 14% longer, though the ranges touch. On four hosts the job takes 7% longer, of which about 2 points are TLS.
The two settings of 0a5bfa3c always ran in the same order, and loopback is not a network. `bench job` takes fixed steps, so it does not show [the cost of chosen ones](bugs/steps-follow-only-the-net-acceleration.md).
