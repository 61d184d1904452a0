# An integer accumulator refused `np.ma.masked`

**Found by** an independent check of the programs' interfaces and inputs.

**How it showed.** It raised `TypeError`.

**Cause.** That constant is a float.

**Fix.** It no longer has a say in the values' type.

**Test.** `test_the_masked_constant_adds_nothing_to_integers` in tests/python/test_assigned_containers.py.

**Cost.** None.
