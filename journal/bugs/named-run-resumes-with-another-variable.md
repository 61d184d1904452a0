# A named run was resumed with another variable

**How it showed.** A run with `--run` and `MASS=1` was stopped, and went on with `MASS=2`.

**Cause.** A named run saved no variables, since its hosts may differ in them.

**Fix.** It saves those on which its first hosts agree, and `why_not_taken_up` compares every host of a resume with them. `--resume-changed` saves them anew.

**Test.** The part "Variables" of tests/cluster/test_what_a_run_used.py.

**Cost.** A variable that a site sets for each allocation belongs in `EPOCHARRAY_MAY_DIFFER`.
