# A C body that returned at once did not survive a killed worker

**How it showed.** A body held one checkout while it asked for another, and returned the abort's status, as the header demands.
The next attempt failed the job with "checkouts still held".

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** C has no unwinding, so nothing ended the first checkout.

**Fix.** `ea_run_phase` cancels the open checkouts when a body fails. They are not freed, so a program that ends them itself
afterwards is still right. Also, an operator that is none of `EA_SUM`, `EA_MIN` and `EA_MAX` is now refused: it used to take the
maximum.

**Test.** `CCalls.ABodyThatFailsLeavesNoCheckoutBehind` in tests/cluster/programs/c_calls.cc.

**Cost.** A checkout from C or Fortran takes a mutex twice. One that is left behind leaks about a hundred bytes.

**Independent check.** The fix was read, and its test ran under ThreadSanitizer without a report.
