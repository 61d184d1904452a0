# What the fixes since 0.2.0 cost the main job

`bench job --workers 8 --machines 4 --threads 4 --cache 256MiB`, with 60 million points, on one idle machine of 32 cores. The two builds ran in turn, after one warm-up each.

| Commit | The job's own time, in s | CPU time with the checks, in s |
|---|---|---|
| 5cf8f16e | 21.6, 22.0, 25.1 | 811, 783, 772 |
| 5d8d6ee2 | 24.6, 20.3, 22.3 | 784, 774, 779 |

All answers were right, and no difference shows. One host uses no TLS, so this says nothing of its cost, nor of that of unequal quotas or a site's etcd.
