# `ea.pairs` with 7,000 edges raised "Argument list too long"

**How it showed.** Without a job, the call failed with an OSError, although up to 10,000 edges are allowed.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** All edges were one word of the command, and Linux limits a word to 128 KiB.

**Fix.** A long list is given in several words, which the command joins.

**Test.** `test_pairs_takes_as_many_edges_as_the_library` in tests/python/test_notebook.py.

**Cost.** None.

**Independent check.** Without a job, 1,000, 1,001, 2,001 and 10,000 edges gave the counts of a direct histogram. So did 10,000 with weights, 9,000 of float32,
and 10,000 that reach down to 1e-300. With an output file the total was right, and 10,001 edges were refused with the library's message.
