# Columns of neighbours: joins, carried columns and densities

**The problem.** `match` and `knn` gave only row numbers, so users joined in memory. A density from 32 neighbours' masses read 15 GB for a file
of 0.19 GB, and took four times as long as without them, since each mass was fetched by its row.

All figures are CPU seconds on a host with a load of 33 to 80 on 32 cores, with 4 workers of one thread unless stated. None is from a quiet machine.

## One join for both

`RowLookup` sends requests (row, place) to their rows, reads the table once in order, and sends the values to their places. The places are those of the
output for `--reference-keep`, and those of the tree for `--carry`. Buckets of places are equal whatever the skew, and a crowded bucket of rows is cut into several items.
`--keep` needs no shuffle, since results are in the order of the rows.

Not built: sending matches straight from the search to their references. For `--nearest` it would save one array of results, perhaps 1 s of the 18 below. But all pairs
would need a sort of records whose size is known only at run time, and `knn` a third path.

| Two catalogues on the sky, 70% matched within 1", HDF5 to HDF5, caches of 128 MiB | 1 million | 10 million |
|---|---|---|
| `match` as before | | 15.0, 14.3, 15.6 |
| `--nearest` (caches of 256 MiB; 15.4 without it) | | 15.3 |
| `--nearest` with five columns | 3.8 | 17.4, 18.4, 20.4 |
| ... on 2 workers of 2 threads | | 17.6 |
| ... on 1 worker of 4 threads, so with one copy | | 14.9 |
| ... from Python, in its own process | 0.74 | 10.0 |

**The mark of 15 was missed with two copies.** The join adds 3 to 5 s, and the search alone already takes 15 here. The profile is flat: 41% is the store's loop,
13% the kernel's clearing of pages, 6% sines and cosines, and about 10% the search. What is left to try is a narrower point than 64 bytes for the two sorts, and a search that is bounded by the radius.

`--nearest` and `--unmatched` are off since they answer another question than the list of all pairs, at the same cost. `--unmatched` needs `--nearest`: among all pairs, the gaps between
matches would have to be shared out among the items too.

## Missing references

A mask for every integer would double the columns, and a fixed null value would turn a true 255 into a gap. So an integer gets the usual null, each fetched value is compared with it, and
a clash gives that column a mask instead. The output is created after the lookup, so this costs no pass.

## From a neighbour's id to its place

The searches return ids, by which they also break ties. Giving them places for ids would change those ties. So `NeighbourValues` notes the leaves that a search reads, hashes the ids that it returns, and scans
those leaves once more. Its memory is bounded by the batch's neighbours, which a hash of all points that were read would not be.

| 4 million points, k = 32, float64 masses, caches of 16 MiB | CPU | Read |
|---|---|---|
| Python's loop over `neighbours`, distances only, nothing stored | 6.3, 7.3 | 350 MB |
| ... with carried masses, stored, and sorted back into a file | 9.4, 11.4 (1.49 and 1.56 times) | 780 MB |
| `knn --kth-only` on the saved tree, from the command and from Python | 5.9, 5.6 | 520 MB |
| `density` on the saved tree, likewise | 8.5, 9.5 (1.44 and 1.70 times) | 936 MB |

The saved tree takes 427 MB, of which 288 are its points and carried masses, and the rest its copy of the table. So the two read 1.8 and 2.2 times the first figure, or 2.7 and 3.25 times the second.
At 400,000 points the loop took 0.8 and 1.2.

From a file, with caches of 128 MiB, `density` takes 2.1 for 400,000 points and 9.9 for 4 million, where `knn --kth-only` takes 1.4 and 6.9. In Python's own process it takes 0.49 and 4.1, against 0.32 and 3.2.

The first `density` took 12.9, and 10.7 even with a constant mass. So the lookups were not the cost, as first thought, but fresh buffers for each batch and a call and a division for each weight. Mending both took the constant mass to 8.1.
A small table of recent ids before the hash came with that change, and was not timed by itself.

`--self` is off since a point's own mass adds 14/k to the density of random points, 44% at k = 32, while without it the estimate is nearly unbiased. SPH's evenly spaced particles need it.
