# In a comoving run, Python's `dt=100 * u.Myr` was used as a step in ln a

**How it showed.** Such a step lasted 1.5 Myr, without an error.

**Cause.** The call converted the time to the columns' units, and passed on the bare number. A comoving run takes that for a step in ln a.

**Fix.** A comoving run refuses a `dt` with a unit, as it refuses `until`.

**Test.** `test_a_comoving_step_has_no_unit_of_time` in tests/python/test_notebook.py.

**Cost.** None.

**Found by** an independent check of the clients' calls.

**Independent check.** The test fails without the fix. Reading it found no fault.
