# A stranger's flood of a worker's ports took the thread that carries its heartbeats

**How it showed.** A stranger flooded one of three workers for 10 s, on a crowded machine. That worker's I/O thread used 0.7 s of CPU time without a flood, 2.4 s under
forged greetings, and 2.7 s under forged datagrams. With the datagrams, commits fell from 171 to 90. An [earlier check](handshake-flood-stalls-job.md) had seen them fall from 17 a second to 1.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The worker's own loop accepted every connection and checked its greeting, and read every datagram, as fast as they came.

**Fix.** A thread of its own accepts connections, and hands them over once they are proven (`Acceptor`), as on the launcher's ports.
Datagrams can't be told apart before they are read, and another thread would delay every small read. So they stay on the I/O threads, but a worker that has read 256 useless ones
in 100 ms reads no more in that period (`udp::Port`). Useless ones are those that are forged, and recorded ones that are sent again. Under the same floods the I/O thread then used 0.7 s each time.

**Test.** `AGreetingTakesNothingOfTheWorkersLoop` and `AFloodIsReadOnlyAtABoundedRate` in `tcp_test`.

**Cost.** A worker has one more thread and four more descriptors, and a new connection changes threads once. Under a flood of datagrams, small reads go by TCP, and now and then one first waits 200 ms.

**Independent check.** Both tests fail without the fix. Under ThreadSanitizer, 400 networks were destroyed in the middle of handshakes, and 400 callers made three connections each to one worker at once,
with and without TLS: no race, no lost call and no leaked descriptor. A job of two workers with 16 threads each still runs at the documented limit on descriptors, and uses 96 of its 104.
But the limit on datagrams let [a trickle stall the small reads](trickle-of-datagrams-stalls-small-reads.md).
