# Fixes that were tried, and are not in the product

`git apply -3` applies each.

**tide-and-snapshots.patch** spares a foreign file under a snapshot's name, and refuses a partial output that has grown. Those two parts are untested.
