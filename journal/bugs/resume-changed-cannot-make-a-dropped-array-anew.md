# `--resume-changed` did not let a run make a dropped array anew

**How it showed.** A program made its array at the top. The run was stopped, and the array dropped. `--resume-changed` then failed with "array 'x' was dropped or rolled back", which named no way on.

**Cause.** The replay hands out the old array's handle, and takes the array away at the place of the stop.

**Fix.** The error and the manual say what works: ask for the array again, just before the phase that needs it. The array is still not made again unasked.
That could be done, under its old id. But a program that asks `job.exists` whether it must compute the array again would then go on with zeros.

**Test.** `test_the_advice_for_a_handle_whose_array_was_dropped_during_a_stop_works` in tests/cluster/test_run_outcomes.py.
