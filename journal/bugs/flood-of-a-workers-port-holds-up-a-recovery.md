# A flood of a worker's TCP port held up a recovery, and got that worker taken for dead

**How it showed.** A stranger on another host opened about 100,000 connections a second to one worker. The job went on over the
connections that it had. When another worker was killed, the flooded one seemed silent, and nothing was committed for up to 12 s.
The script showed that in one of two runs.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The stranger called faster than the worker accepted, so the listener's queue in the kernel was full. The kernel dropped
a peer's call like any other, and repeated it only after 1, 3 and 7 s. Our fairness between sources began only once their calls
were accepted.

**Fix.** An address that keeps calling while the queue is over half full is given a second queue: another listener on the same
port, which the kernel chooses by the source (`Overflow`). Both are served alike.
A real peer with 48 calls in a crowded queue is moved too, for good, and then fares as before this fix. That
holds for every port, the launchers' too. A flood from one of the job's own hosts still slows that host's new connections, as
docs/operations.md says.

**Test.** `UnprovenSockets.AHostThatFillsTheKernelsQueueKeepsNoOtherOut` in `tcp_test`. The script then held in three runs of
three.

**Cost.** One more system call for each accepted connection, and one more descriptor for a port that has been flooded. Up to 256
addresses are kept apart.

**Independent check.** Two strangers filled the queues of a worker's port and of the launcher's three, over IPv4 and IPv6. A third
caller got in each time. A second job was still refused the ports, and a restarted worker and launcher got theirs back.
