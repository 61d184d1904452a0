# A CSV output that an older version had begun came out with two rows run together

**How it showed.** `export` and `nbody` of 5b1c8179 were stopped while they wrote a CSV file, and the next version resumed them. They exited with 0, but row 9,362 lacked its end and was joined to the next.

**Cause.** The size of each chunk of text is measured and saved first. [The list of bare columns](renamed-bare-numbers-keep-the-old-box.md) had made the file's comment longer, so the first chunk reached into the second. Nothing compared a chunk with its saved size.
The other formats write their header when the file is created, and save the places of the rows.

**Fix.** If the saved size has no room for the list, the comment is written without it, so the file equals the older version's. A chunk of any other size than was saved is refused.

**Test.** `test_text_has_the_size_that_an_older_version_measured_or_is_refused` in tests/cluster/test_resumed_outputs.py. The two runs above were repeated with the real older version.

**Cost.** Such a file lacks the list, as all older outputs do.

**Found by** an independent check of the fix.

**Independent check.** The test fails without the fix. `knn`, `match`, `pairs`, `fof`, `nbody`, `import` and `export` of 5b1c8179 were killed at random moments, or as an output was begun, with CSV, HDF5, FITS and .npy outputs. In about 290 runs, every resume wrote the rows of a clean run, except for three of `export`, which had not begun, and were refused as the resume of another command.
Of about 45 runs of ac2ff59, which take `--resume-changed`, 17 ended with an error. The others wrote the rows of a clean run of one of the two versions.
