# HDF5's bfloat16 became infinite or zero

**How it showed.** `import` stored 1.5, inf and 0 for 1.5, 1048576 and 9.3e-10.

**Found by** an independent check of the inputs.

**Cause.** A float's type was chosen by its size alone.

**Fix.** It is the narrowest IEEE type that holds the exponents and the mantissa. If none does, the dataset is left out.

**Test.** `test_bfloat16_keeps_its_range` in tests/cluster/test_descriptions.py.

**Cost.** Such a column takes twice the room.
