# A rule's source points lacked the results of `store_neighbourhoods`

**How it showed.** A rule that counted the queries within each source's kth distance found 0 pairs instead of 16,000.
The same points had their distances as queries.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The results lie in an array of their own, which `Tree::get` lays over the points.
`StoredTreeReader::read_points` went past it, to the points' own arrays.

**Fix.** It reads through `Tree::get`, and requests the blocks of the results along with those of the points.

**Test.** `Trees.ARulesSourcesHaveTheirLatestNeighbourhoods` in tests/cluster/programs/trees.cc.

**Cost.** A rule that takes whole points also fetches their neighbourhoods, if the tree has them apart.

**Independent check.** Neighbourhoods were stored three times with different k, and read by a rule after each, on three
workers with caches of 640 KiB. The last rule saw only the last ones.
