# An unsynced drop or resize at a program's end only warned

**Found by** reading the code.

**How it showed.** A script that dropped an array and ended had exit code 0, and the array was still there.

**Cause.** The check at `leave` looked only at writes and attributes.

**Fix.** It is a `UsageError`, as for writes. To save the drop instead would destroy data after a `sys.exit(3)`, whose
code Python does not tell. At a prompt it stays a warning, since searches there end with the drop of their work arrays.

**Test.** `test_a_program_that_ends_with_unsaved_writes_fails` in tests/python/test_half_done.py.

**Cost.** Such a program needs a last `sync`. One of our own tests did.
