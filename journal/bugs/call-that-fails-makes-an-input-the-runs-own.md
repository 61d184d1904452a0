# A call that failed made an input the run's own

**How it showed.** A program tried `os.rename("data/new", "data/part")` with no such source, or `mv -n`. Somebody edited `data/part` after a crash, and `--resume` went on with both versions.

**Cause.** The launcher sees a call before it runs. It took every rename for a change, and `rmdir` of a file for a removal.

**Fix.** It looks at both ends of a rename and at its flags, and at the kind of entry that a removal asks for. A call that fails for another reason, such as a permission, still counts.

**Test.** `test_a_call_that_fails_makes_no_input_the_runs` in tests/cluster/test_what_a_run_used.py.
