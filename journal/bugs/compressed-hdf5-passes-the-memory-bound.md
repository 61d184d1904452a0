# Reading a compressed HDF5 file took hundreds of MiB outside the cache

**How it showed.** An import of four columns in chunks of a million rows took 300 MiB beyond a cache of 64 MiB. It now
takes 31.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Each dataset kept an inflated chunk for each thread, up to 256 MiB, and none of it came out of the cache.

**Fix.** All datasets and files of a table share one pool (`hdf5::Windows`). It takes up to a quarter of the cache,
which also covers what the library needs to inflate a chunk, and gives it back after the reads of each phase. If whole
chunks don't fit, it keeps parts of them. A chunk that can't be inflated within the bound is refused, with the `--cache`
that it needs.

**Test.** `test_compressed_chunks_are_inflated_within_the_cache` in tests/cluster/test_formats.py.

**Cost.** With a small cache a chunk is inflated several times: that test took 16 s for 4 s. SWIFT's shuffled chunks of
24 MiB need a cache of about 150 MiB, and a dataset that is one huge chunk needs up to eight times its size.

**Independent check.** Of 78 random tables, with mixed chunks and filters, in one file, several or a virtual one, at caches of 8 to 128 MiB and with workers killed,
75 were read rightly and three refused. One refusal [came too late](kept-column-is-refused-after-the-last-step.md). SWIFT's chunks were read with the default options.
