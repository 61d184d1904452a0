# A Dask array lost its mask

**How it showed.** `ea.pairs` counted -4,985 in place of 10.

**Found by** an independent check of the inputs.

**Cause.** `np.asarray` computed the array, and dropped the mask.

**Fix.** Whatever is kept elsewhere, by Dask, h5py or a store, is fetched in one place, `_in_memory`, before anything looks at it.

**Test.** The route "Dask" of tests/python/test_one_answer.py.

**Cost.** None.
