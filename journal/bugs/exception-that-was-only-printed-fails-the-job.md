# An exception that a library had only printed failed a Python job

**How it showed.** h5py printed an error and raised another, which the program caught. The program ran to its end, and the job failed.

**Cause.** The exit took any new `sys.last_value` for an uncaught exception. `PyErr_Print`, the module `code` and pytest set it too.

**Fix.** It counts only if its traceback begins in the outermost frame of the main module.

**Test.** `test_an_exception_that_was_only_printed_fails_no_job` in tests/python/test_half_done.py.
