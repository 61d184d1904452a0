# A host whose own opening had failed could not join the one that succeeded

**Found by** the launchers' simulator, at the seed 91001480 of 022a286a.

**How it showed.** Host a came back just as three others opened the store. The job ran without it, and a said for ever that its folder "has been opened since the job began, and may be from a copy".

**Cause.** Host a proposed an opening too, with a higher number, and promised itself to that first. The others were bound to theirs, so a's failed. But a promise forbids every lower number.

**Fix.** A coordinator promises last, once all others have. It takes part in no other opening meanwhile, so its own offer stands until then.

**Test.** That seed passes, and so does `ACoordinatorPromisesLast` in tests/sim/launchers/search_test.cc.

**Cost.** None.
