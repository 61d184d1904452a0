# A caught error of `derive` broke every later replay

**Found by** an independent check of derived arrays.

**How it showed.** A program caught its first recipe's error, and derived again. When a worker was killed later, the job
failed. Any caught error of a phase did the same.

**Cause.** The store counts the failed phases before each saved one, but a replay only compared that count.

**Fix.** A replay throws `JobFailed` at each such place, as the other workers got it at the time. A loop's saved state
now keeps the count from before the loop, which it used to replace.

**Test.** `test_a_replay_meets_the_errors_that_the_program_has_caught` in tests/python/test_derived_arrays.py.
`test_a_replay_does_not_take_a_phase_that_failed_for_the_next_of_that_name` used to expect the refusal. It now expects
the first run's answer.

**Cost.** One optional field in a commit. The program must catch `JobFailed` too, even if every worker had its own
exception at the time.
