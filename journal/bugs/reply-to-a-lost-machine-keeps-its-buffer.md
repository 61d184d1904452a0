# A reply to a machine that had just vanished kept its buffer into the next generation

**How it showed.** In seed 20197611 a worker answered no read for 6 s after the recovery from another machine's loss, and a second epoch was rolled back for it. Nothing was lost.

**Found by** the workers' simulator.

**Cause.** A rollback closed the connections that were blocked, and let replies that were only queued go out. One to the lost machine then blocked, and held the worker's only buffer for replies.

**Fix.** A rollback also closes a connection on which the reply to a read is queued. The simulated network follows that rule too.

**Test.** `AResetOfBusyConnectionsFreesTheBufferOfAReplyToAReaderThatIsGone` in `tcp_test`, on real sockets.

**Cost.** Such a connection is made again. Its caller would have closed it anyway.

**Independent check.** Without the fix the test fails, and so does the seed. The simulated rule is the real one, and it closes nothing that real sockets keep, so it hides nothing.
Four hosts read each other's blocks without a pause, while one was killed, paused or cut off, 15 times. Each fault cost one rollback, which named the right worker, and every read was right.
