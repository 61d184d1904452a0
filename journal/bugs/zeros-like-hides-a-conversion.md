# Blank rows kept their model's unit, whatever was written into them

**Found by** an independent check of the clients.

**How it showed.** Positions in kpc that were written into `np.zeros_like(rows)` were searched as Mpc.

**Cause.** The sample was of the zeros, and any change of a single value passed for a shift.

**Fix.** Such rows get their model's sample. One value that has become several is no shift.

**Test.** `test_blank_rows_keep_their_unit_only_for_values_like_their_models` in tests/python/test_containers.py.

**Cost.** Unrelated positions in such rows need `units`.
