# A loop's `save` read lost derived records as zeros

**How it showed.** The `save` of a `PhaseLoop` read one record of a derived array. If its owner died at the end of a step, the state that was saved had 0, with no error.

**Cause.** `save` runs inside a phase, where reads rely on a remake having come first. But that phase was marked as using only the catalogue, so none did.

**Fix.** It is marked like any other phase that runs the program's code.

**Test.** `test_a_death_just_before_a_loop_saves_its_state` in tests/cluster/test_derived.py. `Driven.ADerivedArrayLosesAnOwner` had used a loop's save
as the commit between its two losses. It now creates an array for that, and still loses its second machine in the first remake.

**Found by** an independent check.
