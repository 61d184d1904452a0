# Derived arrays

The main job wrote 414 bytes a point and sent 211, and on a disk of 2.3 GB/s the load and the sort did nothing but wait for it. Half of the
writes are second copies, and some of those are of data that the store could compute again.

## The design

| Question | Options | Chosen, and why |
|---|---|---|
| When to remake | At the read that misses; inside the phase's next attempt; in an epoch before it | An epoch of its own. Other workers can't see a write before a sync, so the first two would remake a range once for each reader. The epoch is no phase, so a replay needs no change. |
| What a lost extent is | Stand-ins that refuse, as for unavailable extents; an extent without an owner | Without an owner, with a list of such extents in the metadata. The write path then treats it as new, and `verify --repair` or `drop` may commit before the remake. |
| What is checksummed | Each part's plain bytes, on the program's thread; each extent's encoded blocks | Extents. The store has those CRCs already. It costs one more round in a sync that changes a derived array. But an extent that is half made when it is lost can't match, so the whole array is then remade. |
| How all workers learn that the whole array must go | An abort with a flag; a commit | The remake's own commit lists every extent as lost. A crash at any point then leaves a state that the same code handles. |
| Remaking inside `Job::for_each` | On the saver's thread, beside the parked items; after ending the loop's threads | The second. The recipe's threads would have counted as the items' helpers. Items no longer outlast such a failure. |
| The end of a program | Second copies; a last phase that drops the arrays; a sync that releases their extents | The last. We first built the phase. But Python can't tell `sys.exit(3)` from success, and a resume then found that phase in the place of its next one. |

Two mistakes that tests found. A discarded short last extent stayed in the map with the checksum of zeros, so no remake matched; such a discard is now refused.
And our own first test of a loop forgot to give the recipe again after the loop. The check for that needs no fault, so a user meets it in the first run.

## The first tree

`bench job --workers 3 --machines 3`, in bytes a point, one run each, with the derivation forced on. Both digests were the same.

| | Written | Read | Sent | Sort: written, sent | Step 1: sent | Peak of the disks, over the array |
|---|---|---|---|---|---|---|
| Two copies | 414 | 215 | 212 | 78, 37 | 50 | 2.65 |
| Derived | 379 | 212 | 186 | 43, 4 | 57 | 3.10 |

Step 1 sends more, since no neighbour has a backup of the halo. We had guessed 190 bytes a point at the peak: 71 of runs, 26 that the step needs
of the first tree, and 93 of the next. It was 207. We blamed the space that the file takes in advance, but steps a quarter as large left the peak at 207.
The step had discarded nothing: `DiskBudget` took the output for as small as the one copy that it replaces. With that mended the peak is 2.98 on three workers and 2.996 on six,
for 359 to 361 bytes written and 171 to 173 sent (with a last step that writes 20 less than above). That leaves no margin under the bound of 3.
So `kBudgetToDerive` is 1.5, where the main job needs 1.54, and its first tree has two copies until its points compress 3% better.

`bench failover --workers 4 --machines 4 --cache 48MiB --at first-step` remade 14 of 52 buckets for a quarter of the machines, and gave the same digests. So a loss in the first step costs
about a quarter of a sort more. The machine was too crowded to time that.

## Saving kicks, and deriving the moved points: not built

A step would write its new states twice (about 2 x 19 bytes in step 1, and 2 x 11 later) and the next tree once (44), in place of 89 to 93. That saves 11 to 23 bytes a step.
But whenever a tree gets two copies again, the disks must hold the old base (72 to 89), the kicks since (22 or more), the derived sources that the step reads (22), and the new tree (89): 205 to 222 bytes
before any slack, against a bound of 201. A loss would also have to move and sort again through every step since the base, and a source may not be derived. These figures are
derived from the stages' measured bytes.

## The main job with a derived first tree: slower on one host

With `kBudgetToDerive` at 1.54, in three alternating runs of the whole job on a quiet 32-core EPYC. The digests of the motion were the same.

| | Seconds | Sort; step 1, medians | Written; sent | Peak of the disks |
|---|---|---|---|---|
| Two copies | 19.3, 20.5, 22.1 | 3.5; 6.4 | 391; 192 | 2.64 |
| Derived | 22.1, 21.9, 21.0 | 2.3; 7.8 | 357; 166 | 2.98 to 2.99 |

That meets the marks for bytes written and sent, but step 1 gives back what the sort gains, and the disks have no slack. So it stays off for these points.
We suspect the saves that free space in that step. Between separate machines, where bytes cost more, it may yet win.
