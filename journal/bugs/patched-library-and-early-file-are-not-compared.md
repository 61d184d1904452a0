# A resume missed a patched library, and a file that was run before the import

**Cause.** A library went by its build id, which a patch keeps. And Python's audit hook exists only once epocharray is imported.

**Fix.** The part of a library's file that is loaded is checksummed too, which `strip` leaves alone. That reads each library that is not the system's once in each worker.
At its import the package looks for the variables of files that have run already. A first try read `sys.path_importer_cache`, in which `runpy` leaves nothing.

**Test.** `test_a_resume_compares_a_library_that_is_patched_under_its_build_id` and the next in tests/cluster/test_what_a_run_used.py.
