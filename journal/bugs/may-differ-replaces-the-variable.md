# `--may-differ` replaced `EPOCHARRAY_MAY_DIFFER`

**Found by** an independent check of the default settings.

**How it showed.** The printed option led to another refusal, for a name that the variable had.

**Cause.** CLI11 reads a variable only if its option is absent.

**Fix.** Both lists count.

**Test.** `may_differ_adds_to_its_variable` in tests/cluster/test_same_inputs.py.

**Cost.** The option can no longer shorten the variable's list.
