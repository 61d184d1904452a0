# In a box, an even line or sheet missed the finest accuracies

**How it showed.** Ten evenly spaced bodies on a line feel no force. At an accuracy of 1e-5 their error was 5.8 times what the floor allows, and at 1e-4 it was 1.25 times.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The far images take small cells for multipoles. Those of a line are all alike, so their errors add up to ten times the precision asked for. The walks use the same far images, and saw nothing.
The polynomial's float32 coefficients put the walks off by up to 0.9 of the floor, too.

**Fix.** The finest far images are asked for ten times the precision, and walks get their coefficients in float64.

**Test.** `AnEvenLineOrSheetInABox` in tests/unit/trees/gravity/accuracy_test.cc.

**Cost.** 40 steps of a clustered box of 900 took 2.0 s of CPU in place of 1.6. With 200,000 points no difference showed. The last bits of forces in a box change.

**Independent check.** The test fails without the fix, and passes with Clang and AddressSanitizer. No other lines were tried.
