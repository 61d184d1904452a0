# The record in an output overruled an edited header

**How it showed.** After `nbody --softening 0.2`, a user tripled the output's `MassTable`, or gave it GADGET's parameters for another softening. The next run used the old values.

**Found by** an independent check of an earlier fix, before any release had the fault.

**Cause.** A softening that the code's header can't hold is recorded with its whole kind of particle, and the reader took all of that kind from the record.

**Fix.** The masses always come from the header, and so does a softening that the header has. `nbody` leaves none there that it did not use.

**Test.** `test_the_record_does_not_overrule_an_edited_header` in tests/cluster/test_recorded_forces.py.

**Cost.** None.
