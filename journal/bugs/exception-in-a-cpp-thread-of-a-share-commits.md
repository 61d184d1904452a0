# In C++ and C, a thread that gave up an item of a share let the phase commit

**How it showed.** One of two tasks threw amid an item, and the body only waited for them. The phase saved 99 of 100 items.

**Cause.** The library saw only calls of `next`, and a thread that had failed looked like one that had finished.

**Fix.** Only the body's thread may ask, and C and Fortran get `ea_for_each` for several threads. In C++ an item also tells
its share if an exception unwinds it ([one-loop.md](../one-loop.md)).

**Test.** `OnlyTheBodysThreadTakesFromAShare` and `ASecondLoopOverAShareHidesNoException` in
tests/cluster/programs/attempts.cc, and `OnlyTheBodysThreadAsksForItems` in c_calls.cc.
