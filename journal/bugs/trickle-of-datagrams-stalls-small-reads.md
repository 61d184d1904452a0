# A few thousand forged datagrams a second made every small read wait 200 ms

**How it showed.** An independent check of the [limit on useless datagrams](flood-takes-a-workers-loop.md) sent a worker 4,000 a second. Small reads, one after another, fell from about 9,000 in 5 s to 25.
That was so for the flooded worker's own reads from 30 hosts, and for reads from it while another worker of its host answered. No answer was wrong.

**Found by** an independent check.

**Cause.** Real datagrams waited behind the forged ones for longer than their timeout. Callers should then have turned to TCP. But any answer from a host, however late and from whichever worker, made its path count as sound.

**Fix.** A worker sends no requests as datagrams for a second after its port has had to rest. And a worker that leaves one unanswered is sent none for two seconds (`Paths`).
Under the same floods there were then 7,500 and 5,900 reads.

**Test.** `AWorkerWhosePortIsFloodedWaitsForNoDatagram` and `AWorkerThatMissedADatagramIsSentNoneThoughItsHostAnswers` in `tcp_test`.

**Cost.** After a lost or slow datagram, the small reads from that worker go by TCP for two seconds, on the connection that the repeated call needs anyway.

**Independent check.** One test that counts datagrams [could now fail after a stall](test-of-datagrams-fails-after-a-stall.md), and is mended. The tests of small reads then passed five times on two crowded cores.
By reading, the outside jobs ask only that some datagram is seen, and the cluster tests count none.

**Independent check.** Three hosts checked about 78,000 small reads, and all were right. One was sent up to 5,000 forged datagrams a second for a while, and then another lost 30% of its datagrams. No phase read less than 44% of what the first had.
