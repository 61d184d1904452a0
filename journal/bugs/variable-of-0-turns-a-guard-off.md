# A variable that was set to 0 turned a guard off

**How it showed.** By reading: `EPOCHARRAY_TRUST_CHECKPOINTS=0` trusted another user's checkpoints.

**Cause.** Each such variable counted as soon as it had a value, in three copies of that test.

**Fix.** `is_switched_on` parses the value.

**Test.** `test_checkpoints_of_another_user_are_taken_only_on_trust` in tests/cluster/test_other_users.py.

**Cost.** Values other than the documented 1, or true or yes, no longer count.

**Found by** an independent check of the operator's tools.
