# In C, handles of reductions and accumulators pointed into a freed job

**Found by** reading the code.

**How it showed.** A thread that an aborted attempt had left could use them after `ea_leave`.

**Cause.** They kept a plain pointer to the client.

**Fix.** They share a small object with the job, whose end waits for their calls, and refuses later ones.

**Test.** `HandlesOfCMayOutliveTheirJob` in tests/cluster/programs/aborts.cc.

**Cost.** A shared lock in each such call.

**What remains.** A read that a body opens and hands to a thread still ends when that body fails. To keep it would stall
programs that count on that end, and a copy would no longer show the worker's later writes.
tests/known_bugs/read-that-a-c-body-hands-on-ends-with-it shows it. A copy that each of the worker's writes keeps up to date would mend it,
but would copy every read of C and Fortran, beyond the cache's bound. That was not tried.
