# `job.array` opened an array without its header

**Found by** an independent check of the programs' interfaces and inputs.

**How it showed.** Its rows were searched in open space, and radians as degrees.

**Cause.** Only `Job.open` read the header.

**Fix.** Both do.

**Test.** `test_an_array_that_is_opened_by_its_shape_has_its_header` in tests/python/test_assigned_containers.py.

**Cost.** None.
