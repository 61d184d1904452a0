# A stranger's flood of TLS greetings stalled a job for as long as it lasted

**How it showed.** Under 700 ClientHellos a second at each host's ports of etcd, a job of 15 commits a second made none.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The thread that forwards Raft's heartbeats and the workers' commits also did the cryptography for unproven clients, in a group of their
choice, and thousands of those could queue ahead of each heartbeat.

**Fix.** Each guarded port has a thread of its own for unproven clients, and hands a connection over only once it is proven. That thread serves the
source addresses in turns, one step of a handshake at a time, and when it has too many connections it drops one of the source that has the most
(`UnprovenSockets`). The only group is X25519. Under the same flood the job made 396 commits in 40 s, against 11.4 a second before it.
A flood from one of the job's own hosts still competes with that host's *new* connections: etcd dials its peers itself, so we can't give those a
cheap proof to show first. A worker's port stayed on the worker's loop, since a stranger's greeting costs it only one HMAC: under 65,000 such
connections a second, phases of 30 ms took 78 ms at most.

**Test.** `AStrangersHandshakeTakesNothingOfTheLoop` and `AStrangerCannotChooseACostlyGroup` in `https_test`, and
`AFloodFromOneHostNeitherDisplacesNorDelaysAnother` in `tcp_test`.

**Cost.** A launcher has three more threads. A flood can keep one of them busy for each port that it hits.

**Independent check.** Two of three hosts got 20,000 to 40,000 connections each in 25 s, on the launcher's, etcd's, the workers' and the metrics' ports: garbled
ClientHellos, empty records, huge trailers and lengths, pipelined requests, and resets. Workers were killed meanwhile. The job gave the right answer, with and without `--tls`.

**Workers' own ports.** These were served by the worker's loop until [a later fix](flood-takes-a-workers-loop.md), so a second check flooded those of one of three hosts, on a crowded machine, with `--failure-timeout 2`. It sent up to 700,000 datagrams or
48,000 greetings a second, both forged and replayed. Commits fell from 17 a second to between 1 and 7, the longest pause was 1.4 s, and nobody was taken for dead. But when a worker was killed during a flood
of TCP, its peers could not open *new* connections to the flooded ones, at the default timeout too. That has [a fix of its own](flood-of-a-workers-port-holds-up-a-recovery.md).
