# Every sync copied the whole catalogue

**How it showed.** With 200,000 small attributes in the store, a phase that changed one block took 143 ms, and not 2.

**Found by** a measurement of the costs of a sync.

**Cause.** `Attempt` and `Replay` each keep the catalogue with their own edits, and began with a deep copy of it, in every epoch.

**Fix.** Copies of a `Catalogue` share its arrays, and its attributes, until one changes them (`CopyOnWrite`). A commit changes them in place, because
the attempt's copy is gone by then, and `Replay` lets go of its own first. The catalogue keeps count of its attributes' bytes, and a drop looks only at the names with its prefix.

**Test.** `Catalogue.ACopySharesWhatNeitherHasChanged` and `Replay.APhaseThatSetsOneAttributeCopiesNoOther` in `tests/unit`.

**Cost.** None. Some things still take time for each attribute: an epoch that drops an array which has attributes, the end of each iteration of `Job::loop`,
which saves the catalogue with its state, and a checkpoint of the manifest.
