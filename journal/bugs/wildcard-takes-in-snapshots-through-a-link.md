# A wildcard still took in the run's own snapshots, if their folder had two names

**How it showed.** `nbody 'link/ic*.npy' -o icx.npy --snapshot-every 2` was accepted, where `link` led to the working folder. So was `'ic*.npy'` in a working folder named `r[1]`.

**Cause.** [The check](wildcard-takes-in-the-runs-own-snapshots.md) matched absolute paths as text, and so took the working folder's name for a part of the wildcard.

**Fix.** The wildcard's folders are compared with the output's by identity, and only the files' names as text.

**Test.** `test_a_wildcard_must_not_match_the_snapshots_through_a_link` in tests/cluster/test_science.py.

**Cost.** None beyond that of the first fix.

**Found by** an independent check of the fix.

**Independent check.** In a folder named `r[1]`, it was refused through `..`, through a link on either side, with a wildcard for the folder, and with absolute names. Another folder, and a wildcard too narrow for the snapshots, were accepted.
