# With NumPy 2, writes were lost and reads gave other numbers

**How it showed.** With NumPy 2, which pip and conda install by default, assignments saved nothing, and reads and reductions gave wrong numbers, with exit code 0.

**Cause.** pybind11/numpy.h reads NumPy's structures directly. NumPy 2 moved a dtype's item size, and Debian's pybind11 2.10 then finds 0 there. No test ran on NumPy 2.

**Fix.** python/native/buffers.h uses the buffer protocol, and makes arrays through NumPy's Python functions. It asks for no format, since dates have none.
A newer pybind11 cured it in a trial too, but `make` must work from Debian's packages. Only `move_to_copy` still touches an array's fields: `data` and `base`, which have one place in both ABIs.
`ndarray.__setstate__` could replace it, but would free memory that another thread may still use.

Three more differences of NumPy 2 were mended. A row number of a narrow type, such as an `int32`, now stays narrow in arithmetic, and wrapped. A field's name that is an `np.str_` was saved as `np.str_('a')`,
which can't be parsed. A column of `StringDType` fits in no record.

**Test.** tests/python/test_libraries.py. `scripts/run-tests` runs it, the other tests that use these libraries, and the examples of docs/ on conda-forge's current versions as well.

**Found by** trying the product as its users would.

**Independent check.** On NumPy 1.24 and 2.4, 26 dtypes (dates, both byte orders, nested, padded, titled) were written and read with 14 kinds of index, from strided, swapped and unaligned values, beside a NumPy model.
Nothing differed; fields out of order are refused. Views that were written back over their own rows kept their values. Where a memoryview, a masked array, a window or the like was left behind, the write was refused.
`view.base.base` now offers the cache's bytes as a buffer, and a write does not notice an array made from that; the sync does. No older test was changed.
