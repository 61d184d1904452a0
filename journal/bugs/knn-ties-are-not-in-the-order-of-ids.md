# `knn` seemed not to order equal distances by id

**How it showed.** On a lattice of spacing 0.1, 531 of 1,728 rows of `knn -k 26` had a neighbour that followed one with the same written distance and a higher id.

**Cause.** Those are no ties. Neighbours are ordered by their squared distances in float64, and then by id, as trees/knn/search.h says and the tests' references do. Two squares may have the same rounded root. The help did not say so.

**Fix.** The help and docs/searches.md say so. The order stays, since one by the written distance, [as `match` has](matches-are-out-of-order.md), would make `knn` inexact: seen from the origin, (2^26, 1, 0) and (2^26, 0, 0) are both written as 2^26 away, and `-k 1` would name the farther if its id were lower.
To sort only the k that were found would make the first of `-k 2` differ from the one of `-k 1`.

**Test.** `test_the_nearer_point_comes_first_even_if_the_distances_are_written_alike` in tests/cluster/test_knn.py holds the order as it is.

**Cost.** None. Where distances are written alike, `knn -k 1 --reference` may name another point than the first row of `match`.

**Found by** an independent check of the clients' calls.

**Independent check.** No promise was weakened: "Exactness" in trees/README.md already defined the order by squared distances at ac2ff59, and the point that comes first is the nearer one in float64. The test passes with and without this change, as it should.
