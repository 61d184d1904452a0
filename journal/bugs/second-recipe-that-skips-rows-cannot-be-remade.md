# After a second `derive`, a recipe that skips rows could not be remade

**Found by** an independent check of the programs' interfaces and inputs.

**How it showed.** A loss ended the job with `DataUnavailable`, though the recipe gave the same bytes.

**Cause.** An extent's checksum told a stored block of zeros, which the first making had left, from an absent one.

**Fix.** Blocks of zeros no longer count, and an extent of zeros equals one that nobody wrote. A remake also accepts the older checksum, which a saved run may hold.
Discarding more in `clear_part` would not do, since two parts may share a block.

**Test.** `test_a_second_recipe_that_skips_rows_is_remade` in tests/python/test_derived_arrays.py.

**Cost.** A remake goes through an extent's list of checksums twice.
