# A host returned to a named run with other variables

**Found by** an independent check of the default settings.

**How it showed.** It came from a new login, and computed its share with the program's default.

**Cause.** A named run recorded no variables.

**Fix.** Each host keeps its own launches' variables, and `may_join` refuses a launch that differs from an earlier one in the same job. Comparing hosts with each other would have refused the documented jobs and chains of allocations. So a host that is added, or has lost its disk, is still vouched for, and so is what a wrapper's script sets.
`a_named_run_takes_in_other_wrappers` in tests/cluster/test_runs.py brought a host back with a new variable, which is this bug. It now gives `--may-differ`.

**Test.** `a_host_returns_to_a_named_run_only_with_its_variables` in tests/cluster/test_same_inputs.py.

**Cost.** A host that returns with a harmless new value needs the printed `--may-differ`.
