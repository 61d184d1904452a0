# Keeping the disks even, far below their quotas

**The problem.** On 400 machines the fullest disk held 1.17 times the mean, where 1.1 is wanted. The rule on disks that fill ahead acts only from half of the quota up, and the default quota was far away.
Quick machines steal, keep the backups of what they steal, and own the buckets of slow homes. Slow machines hold little, so the mean was 0.95 of the median. No disk may thus be more than 4.5% above the median.

| Option | |
|---|---|
| Drop the condition on the quota from `fills_ahead` | A filling disk outranks the weights, and loses its own buckets. That is right before a disk is full, but far too dear for 5%. |
| Lower `kMostUsualHolding` | It goes by the last commit, which is a whole pass old. [pace.md](pace.md) tried it, and it drew the copies to the empty machines. |
| Compare with the mean | Then most disks are ahead, and the backups go to the slow ones. |
| **A lead over the median, measured each second, that only lowers the share of backups** | Chosen. Half of a disk's bytes are backups, and most of those can lie anywhere at no cost. |

The root sends each machine's *lead* with the weights. From 1% to 2.5% its share of the drawn backups falls to a twentieth. Only from 4% on does it give up the backups that save traffic:
those of what it writes for other homes, and those for its halos. Disks of under 400 extents are compared as if they had 400.

**No herd.** The rule only repels, and fewer than half of the machines can be above the median. What they pass over is drawn evenly, by weight, among all the others. An empty disk gets no more than a usual one.

| The fullest disk over the mean | Without | With |
|---|---|---|
| `Placer` alone: 400 machines that write 4 to 7 extents a round, with leads that are two rounds old | 1.16 | 1.07 |
| ... 4,000 | 1.18 | 1.07 |
| The simulator: 8 machines, of which one writes 1.4 times as much | 1.14 | 1.02 |
| 100 VMs, up to the end of the first step ([waits-at-size.md](waits-at-size.md)), one run | | 1.07 |

With only 20 rounds the first row gave 1.10, whatever the thresholds: a lag of a tenth of the pass lets chance add 6%. A pass at the full size has over 100 periods.
On the rig the mark can't be met, since two slow hosts of 16 lower the mean by a tenth.
