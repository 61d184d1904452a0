# The fuzzer of datagrams failed now and then, on a datagram that was really signed

**How it showed.** `datagram_fuzzer` failed in one run of CI, whose report was cut before the reason. Over 200 more runs of that
length passed. One of two long runs then failed the first check, with an input that held a whole datagram under a good signature.
Seven inputs that were made by hand from the fuzzer's dictionaries did the same.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The test was wrong. libFuzzer learns the bytes that a program compares, and the test compares what was sent with what
arrives. All inputs had one secret. So the fuzzer could put one input's datagram in the place of another's, and the signature was
rightly accepted. Replays are refused a layer higher, by cookies and the numbers of calls.

**Fix.** The secret now includes the input, so no input can hold a signature that is good for itself. The checks, the seed and the
time are unchanged. The fuzzers also print no progress, which had pushed the reason out of the report.

**Test.** The fuzzer itself. Those eight inputs now pass.

**Cost.** None.

**Independent check.** The old fuzzer failed once more by itself, and that input fails it on sound code too, in its first check. Of seven bugs planted in the signer, the old and the new
fuzzer found the same four. It now also flips one bit, and sets the cookie and the answerer, and so finds six. The seventh, a missing check of the length, lets no datagram through.
