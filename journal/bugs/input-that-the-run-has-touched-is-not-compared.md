# An input that the run had opened to write was no longer compared

Class W. The program ran `touch` on a file in a named folder, or opened it with `a+`, and read it. Somebody edited that file, and `--resume` went on with both versions.

**Cause.** The launcher sees the call that opens a file, and not those that write. It took `O_WRONLY`, `O_APPEND` and any `ftruncate` as proof that the file was an output.

**Fix.** A file that was there becomes the run's own only when none of its old bytes can be read any more: by `O_TRUNC`, a truncation to 0, a rename over it, or its removal.

**Price.** A log that was there before the run, and that the run appends to, now keeps a restarted worker out and refuses a resume, with the advice `--may-differ`. So does an older file that gfortran writes anew without `status='replace'`,
since it truncates after its first record. The launcher warns at the first such append, so that the user does not learn of it from the first fault. Files that the run has made are its own, as before.

**Rejected.** To compare only the old length of an appended file would let a stranger's append to an input pass.

Test: `test_an_input_that_the_run_opens_to_write_is_still_compared` in tests/cluster/test_what_a_run_used.py.
