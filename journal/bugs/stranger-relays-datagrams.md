# A stranger on a worker's UDP port could answer small reads with another worker's replies

**How it showed.** By reading, beside the relayed handshake, and then in a test. A user who held one worker's UDP port passed its signed requests to
another worker, and that worker's signed answers back. The caller took them for the first worker's. A worker refuses a request that is meant
for another, so no wrong bytes came of it, but each such refusal would fail the read.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** An answer did not say who had sent it.

**Fix.** It carries the checksum of its sender's address, under the signature. If that is not the address that was called, the call is made
again on a connection.

**Test.** `SmallReadsTest.AnAnswerThatAStrangerBringsFromAnotherWorkerIsNotUsed` in `tcp_test`.

**Cost.** Four bytes in each datagram, in protocol version 8.

**Independent check.** By reading, an answer must match both the number of the call and the address that was called, under the signature. Replays of a recorded datagram, 700,000 a second, changed no
read. The fuzzer never set the new field; now it does, and it finds a `decode` that drops it.
