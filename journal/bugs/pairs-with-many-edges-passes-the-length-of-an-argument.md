# `ea.pairs` with 7,000 edges raised "Argument list too long"

**How it showed.** Without a job, the call failed with an OSError, although up to 10,000 edges are allowed.

**Cause.** All edges were one word of the command, and Linux limits a word to 128 KiB.

**Fix.** A long list is given in several words, which the command joins.

**Test.** `test_pairs_takes_as_many_edges_as_the_library` in tests/python/test_notebook.py.

**Cost.** None.
