# The output of `nbody` lacked an unused column named `Mass`

**How it showed.** `--mass m200 --keep Mass` exited with 0, and the output lacked `Mass`.

**Found by** an independent check, which used the product as its users would.

**Cause.** A later run would take such a column for the bodies' own, and FITS does not tell `Mass` from `mass`.

**Fix.** The column is kept as `input_Mass`. The prefix is repeated while the name is taken.

**Test.** `test_nbody_renames_the_unused_columns_that_a_later_run_would_mistake` in tests/cluster/test_science.py.

**Cost.** A file with such a column that 0.1.0 had begun is written anew. An array that it had begun [is refused](output-begun-with-other-columns-aborts-the-resume.md).

**Independent check.** An unused `position` came back as `input_position` in HDF5, .npy and CSV, also where 0.1.0 had begun the file and was killed.
`--keep Softenings` had the same fault, and now gives `input_Softenings`.
