# Searches and export ignored the dtype of a handle

**How it showed.** `job.open("stars", [("ra", "f8"), ("dec", "f8")])` was searched as a plane, and exported without its fields.

**Found by** an independent check of the inputs.

**Cause.** Only the array's name went to the library.

**Fix.** The handle's type goes with it. A type that would lose a stored unit or null is refused.

**Test.** `test_an_array_is_searched_and_exported_with_the_dtype_of_its_handle` in tests/python/test_containers.py.

**Cost.** None.
