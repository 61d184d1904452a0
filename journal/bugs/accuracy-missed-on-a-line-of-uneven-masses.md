# With AVX2, a small set on a line could miss `--accuracy`

**How it showed.** About one in 300 sets of 600 bodies of very uneven masses, on three lines, missed the default accuracy by up to 1.5 times. One or two bodies had nearly all of the error.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** AVX2's square root has 12 bits. Between two heavy neighbours a body may feel a hundredth of their pulls, and yet not so much less than its group's estimate that it is redone. The sample lacked it.
On lines of 17,000 such bodies the worst was 20 times the accuracy off, which only a small set can't absorb.

**Fix.** In a tree of up to 16,384 points, square roots are taken to the last bit. Leaving to walks the points that feel far less than their neighbours was tried first, and missed one catalogue in 34,000.

**Test.** `ALineOfUnevenMasses` in tests/unit/trees/gravity/accuracy_test.cc.

**Cost.** The finer roots, in small sets only, whose last bits change.

**Independent check.** The test fails without the fix, and passes with Clang and AddressSanitizer. 12,000 bodies gave the same bits with one worker, after one of three was killed, and after `--resume`. No other lines were tried.
