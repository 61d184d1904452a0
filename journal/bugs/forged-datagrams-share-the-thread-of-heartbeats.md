# Forged datagrams were still read on the thread that carries heartbeats

**How it showed.** After [their rate was bounded](flood-takes-a-workers-loop.md), a stranger's datagrams still took about a hundredth of a worker's I/O thread, and a turn on its loop for each batch.
No job was seen to stall of that. But the rule is that work for strangers shares no thread with heartbeats.

**Found by** the developers, by reading.

**Cause.** `udp::Port` read and verified datagrams as work that the loop offloads, which the I/O threads run.

**Fix.** The port has a thread of its own, which hands only signed datagrams to the loop. A recorded one that is sent again is signed, and so still gets there, at the bounded rate.

**Test.** `SmallReads.AForgedDatagramTakesNothingOfTheWorkersLoop` in `tcp_test`.

**Cost.** A worker without `--tls` has one more thread and one more descriptor, and each datagram changes threads once. [bugs-cost.md](../bugs-cost.md) has the figures.

**Independent check.** ThreadSanitizer found nothing in ten rounds of the datagrams' unit tests, nor in three real `fof` jobs. Two of those were under 570,000 forged datagrams, one with a worker killed meanwhile, and all gave the same bits. Five jobs of the outside check that forge, delay, drop, replay and flood had no breach. The test was not run without the fix.
