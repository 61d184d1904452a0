# Work that is not in the product

**tide-and-snapshots.patch** spares a foreign file under a snapshot's name, and refuses a partial output that has grown. Those two parts are untested. `git apply -3` applies it.
