# An input that the run lacks at one resume is never compared again

**Found by** an independent check of resumes.

**How it showed.** Both cases exit with 0 and 203, where the old input gives 5 and the new one 500.
- `module_of_a_mended_program`: the mended script imports a new module, and goes on with
  `--resume-changed`. During the next stop that module is edited, and a plain `--resume` takes it.
- `vouched_for_once`: one resume, on a new `--dir`, has `--may-differ` for a harmless edit of a
  file. The next has no such option, and takes a file with another value.
Promise: "A resume is refused if the command or its inputs have changed" (docs/operations.md), and
`--may-differ` is about "this launcher" (docs/reference.md).

**Cause.** `leave_out_outputs` (src/ledger/record/inputs.cc) takes every file that the run's inputs
lack for its output, also a module. And a restore, unlike `take_up_saved_run`, does not keep the
run's inputs when they agree.

**Fix.** Resumes, restores and repeats all pass `inherit_inputs`, for which a module is never an output.

**Test.** `test_a_module_that_a_mended_program_adds_is_compared` in `tests/cluster/test_same_inputs.py`. The script that showed the bug passes too.

**Cost.** After a restore, `--may-differ` holds for one job, as it does on the old store.
