# In C++ a loop with a plain `std::optional` hid a `break` in its first item

**Cause.** A plain optional tells the share nothing of its lifetime. So that a `for` statement could ask from two lines, a second request from another line was let off. A second loop made just that request.

**Fix.** That exception is gone. A loop that asks from several lines keeps its item in an `auto` variable.

**Test.** `ASecondLoopOverAShareHidesNoBreak` in tests/cluster/programs/attempts.cc.
