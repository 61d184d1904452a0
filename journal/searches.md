# Periodic searches, pair counts, matches and groups

## The problem

An astronomer's points are nearly always a periodic box, and after neighbours they want haloes, a correlation function and
cross-matches. These had to be exact, work for more points and more results than fit in memory, and be clients of the
public headers. The marks, for each core and on the main job's points: `fof` at 0.2 mean spacings twice as fast as nanoflann
finds 8 neighbours, after the build; and `pairs` four times as fast as SciPy's `count_neighbors`.

All figures are from a 32-core host that other work kept busy. So they are CPU seconds, with the rival run in between.

## The box

| Option | Outcome |
|---|---|
| Traverse 27 shifted copies of the tree | Not built. Beyond half the box a pair would be met twice, and `a - (b + L)` does not round as SciPy's `(a - b) - L` does. |
| **Measure to the nearest image, in the rule** | The traversal needs no change, each pair is met once at any radius, and distances equal SciPy's to the last bit. |

The periodic formula has three more operations for each axis. So kernels ask `Space::may_wrap` for each pair of boxes, and
nearly always run the open one. `knn -k 8` on 3 million points took 3.0 CPU seconds in open space and 3.4 in a box, in one run each.

Raising the limit on k to 256 was not enough. An insertion moves the whole list, and 300,000 points took 16.3 s, which is slower
than SciPy (14.2 s at its rate on a part of them). Lists longer than 64 now collect 64 candidates, and take them in by a bitonic merge: 3.5 s (be82235).

## Pair counts

Tiles of 16 points are compared in float64, and only against the edges that lie between their least and greatest distance. Within one
set each pair is looked at once, where SciPy looks at it twice.

| `bench/compare/searches.py pairs`, 15 bins, periodic | Pairs | Ours, the whole command | SciPy, the count alone |
|---|---|---|---|
| 1,000,000 points, out to 0.003 | 2.6 billion | 2.5 s | 73 s |
| 200,000 points, out to 0.05 | 0.5 billion | 0.40 s | 10.9 s |

That is 27 to 29 times as fast, so we did not try float32 with a second look at close calls.

A pair's bin goes by the float64 root of its squared distance. Comparing with `edge * edge` would put the diagonals of a lattice
below an edge of `sqrt(2)`. For `match` and `fof` the test is `squared <= radius * radius`, since that is SciPy's.

## Groups

[trees/fof/README.md](../trees/fof/README.md) has the method. Labels that spread from neighbour to neighbour need as many rounds as
a group is long, and pointer jumping still needs the logarithm of that. Merging regions of the tree's order, sixteen at a time,
needs a number that the layout fixes. Its price is that one thread merges the links of the last round, which grow as N^(2/3).
We have not measured that beyond 30 million points.

**Our wrong guess was that the geometry would be the cost.** In the first version it was under a tenth of the CPU time. The rest went into moving points
and groups: a quarter as many groups as points, since most are single. On 30 million points, with 8 workers of 128 MiB:

| After the build | CPU seconds | GB read and written by the store |
|---|---|---|
| Four sweeps: labels, links, sums, numbers. Sums stored and then sorted. Numbers returned by `accumulate`, and the catalogue stored and then copied (8a9a0d6) | 30.6 | 8.6 |
| Three of the sweeps read no velocities. Groups go straight into their sort, numbers return by a shuffle, and the catalogue goes straight to the file (9d0886f) | 23.1 | 6.0 |
| The sort's records have 72 bytes and not 68, which the codec can't compress (0aad5b9) | 21.8 | 5.3 |
| **One sweep.** A link ends at a point, whose fragment is looked up later (25b7be3) | 19.6 | 3.9 |
| Only the points of a tile that are near the other's box are compared (2e0e677) | 18.4 | 3.9 |

Parts of 16,384, 32,768 and 65,536 points took 9.0, 8.3 and 8.5 s of user time in the sweep, and the largest took 10 MiB more memory.

`bench/compare/searches.py fof` times the whole command on a saved tree, output included. Medians of three, over nanoflann's rate in the same runs:

| | For each CPU second | For each second of a compute thread |
|---|---|---|
| Every group in the catalogue: be82235, 2e0e677 | 1.8, 2.0 | 1.4, 1.4 |
| `--min-members 20`: the same | 2.5, 2.7 | 1.9, 2.0 |

So with every group it only just meets the mark in CPU time, and misses it by the clock. There the workers wait for a disk that they
shared with other work, and a catalogue of 7 million groups is a quarter of the CPU time.

**Centres.** The nearest image to one member is wrong for a group that is longer than half the box, and can't be applied to sums that
were taken before that member was known. A mean of sines and cosines is no centre of mass. Masks of 64 slabs can be merged in any order,
and show the gap of any group that covers up to 62/64 of the box.

**A bug that this found:** two shuffles in one pass reported their runs under the same names. Each now has its own.

## Matches

They are counted, stored, and sorted by a sample sort, so the file is the same for any number of workers. Counting first takes a second sweep,
but it is quick even for 10^12 pairs, and lets a wrong radius be refused. The first version went on to `fallocate` 12 TB, and a `fallocate`
that fails keeps what it got. Outputs now look at the free space first.

## Saved trees

| Option | For | Against |
|---|---|---|
| The tree alone | No more disk | It has no other columns, no ids of a snapshot, and not the rows' order. `nbody` and `export` would need ways of their own, and other columns or another box would be errors. |
| An index beside a user's array | No copy, if that was imported | A write to the array would make the answers wrong in silence. |
| **The tree, and a copy of its table** | Every command takes it as it takes the file, and builds its own tree if the saved one won't do | The table's size again |

`nbody` starts from the copy. Its tree has other leaves and carries multipoles, so it sorts anew.

## Checks

`tests/cluster/test_searches.py` holds all three against SciPy. With `SEARCH_POINTS=2000000` the same tests are the large check.
At e207f85 all twelve that depend on that size passed, in 19 minutes on four cores, most of them spent in SciPy: open and periodic, on 1, 3, 4 and 7 workers,
and with a machine lost with its disk and others killed in turn.
Our first oracle for groups was wrong: it kept a link only if its first label was the higher, and renumbered the labels between batches.
