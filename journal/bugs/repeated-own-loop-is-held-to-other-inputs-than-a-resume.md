# A repeated program that calls `sync` is held to other inputs than with `--resume`

**Found by** an independent check of resumes.

**How it showed.** - `new_file_in_the_folder`: a named folder gets a file during a stop. `--resume` is refused, but the
  plain command goes on, and exits with 0 and 7, which is neither 5 nor 10.
- `own_output`: the program appends to a file that its arguments name, and that did not exist when
  the run began. The first repeat makes it an input. The second is refused, and advises `--resume`,
  which is refused too. At 022a286a it went on.
Promise: such a program "may be repeated, and then goes on as with `--resume`" (docs/operations.md),
and "files that did not exist when the run began" are no inputs (docs/troubleshooting.md).

**Cause.** a repeat is a new run. So it does not pass `adopt_saved_run`, and `why_refused`
(src/ledger/record/runs.cc) ignores `changed_folders`, as does `needs_resume`
(src/api/stopped_run.cc).

**Fix.** The repeat of a stopped run inherits its inputs, and is held to its folders.

**Test.** `test_a_repeat_is_held_to_the_folders_as_a_resume_is` in `tests/cluster/test_same_inputs.py`. The script that showed the bug passes too.

**Cost.** A stopped run that has saved no phase is held to its folders too.
