# After a program's own error, `--resume` took a changed file of parameters

**How it showed.** A run saved one of two steps, and failed. A file that its command names was changed, and the run was resumed. The answer was 101, where 2 or 200 was due,
with a warning and exit code 0. A variable that was added or removed passed likewise.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A failed run was held only to the values of its variables, so that its program could be mended. But nothing tells a mended script from changed parameters.

**Fix.** That exception is gone: every resume is held to all of its run's inputs. The refusal names `--resume-changed` for a mended program, after which the run has the new inputs.

**Test.** `test_a_failed_run_is_resumed_once_mended_only_if_that_is_asked_for` in `tests/cluster/test_runs.py`. It replaces a test that asked for the exception.
Two tests that resumed a failed run with other inputs, in `test_setup.py` and `test_whole_outputs.py`, now say so.

**Cost.** Whoever has mended a program must say so, with `--resume-changed` or the printed `--may-differ`.

**Independent check.** On two hosts with a variable of their own, a failed run was resumed unchanged, refused once mended, finished by `--resume-changed`, and then resumed again.
The three tests that were changed are as strict as before, apart from the exception itself.
