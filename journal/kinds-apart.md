# Two softening lengths for little more than one

Two discs in live haloes, 200,000 bodies with lengths of 0.3 and 0.1, took 2.1 times as long as with one length. [A multipole for each kind](gravity-softening.md#kinds) is exact, and stays. The profile showed what it wasted:
each leaf was filtered and ordered again whenever it was read, the targets got a tree and cells of their own, and the few halo bodies in each leaf of a disc made many tiny cells.

| Option | |
|---|---|
| One length for each cell | Its errors add up, as that entry found |
| All pairs with the larger length, and a short-range correction | A new kernel, and Plummer's correction never ends. Not built. |
| **A subtree for each kind** | Every leaf has one kind, and the solver can treat it as in a tree of one length |

Steps in memory now build such trees. In any tree, a leaf of one kind is read in place, long stretches of them are targets without a copy, and the kind with the largest length uses the plain kernel.

Ten steps with `--dt` on one core of a busy host, CPU seconds of the whole command, in two pairs of runs:

| | Two lengths | One length |
|---|---|---|
| In memory, before | 3.4 | 1.9 |
| In memory | 2.1, 2.0 | 2.1, 1.8 |
| In the store | 3.5, 4.2 | 2.5, 2.8 |

With the subtrees but without reading in place, filtering was still 7% of the time, mostly for the sample's walks.

**What is left.** In the store the mark of 1.2 is missed, since its leaves stay mixed. The cure is to cut by kind first within a bucket. That changes the order of a bucket's points,
which the remake of a lost bucket must repeat without the summarizer, so it needs a new `LocalTree::kOrderVersion`.
