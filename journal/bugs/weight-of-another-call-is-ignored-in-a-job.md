# A call in a job ignored the columns of other calls

**How it showed.** `ea.pairs(job, table, edges, mass="w")` returned plain counts. Every call took `velocity`, `mass`, `weight` and `keep`, also for its reference, and `tree` took an `output`.

**Fix.** Each call takes only the columns that its command has, so the others are left over and refused. An array of flags or of Python objects, which was taken for a column's name, is now a weight.

**Tests.** `test_a_call_in_a_job_refuses_the_options_of_other_calls` and `test_weights_may_be_flags` in tests/python/test_call_outcomes.py.
