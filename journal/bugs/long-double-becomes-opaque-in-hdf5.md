# Long doubles become opaque in HDF5

Still open: see [its description](../../tests/known_bugs/long-double-becomes-opaque-in-hdf5/README.md).

**Tried and undone.** They were written and read as HDF5's native long double. But a dataset of them had been left out of a table, and now came in.
Such a table could no longer be exported to FITS or CSV, as tests/cluster/test_science.py showed. Writing them without reading them would lose the column in a round trip.

**Found by** an independent check of the science commands.
