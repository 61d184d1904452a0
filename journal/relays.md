# The ledger's load, by hosts

## The problem

Every worker registered with etcd, polled it, and read each list of members from two of its members. At 400 hosts of 64 workers a list has 4.1 MB, or 0.6 deflated, so a
view change would move some 50 GB. The mark is 1 MB for each host, and calls that go by hosts. The least that a host needs is one write and three reads, and what has changed in the list.

## Options

| | |
|---|---|
| The host's first worker relays, over the workers' network | It may start last, or be dead, and a view change breaks its connections. |
| **The launcher relays** | It outlives its workers, and already has a port and the list of hosts. |
| A transaction with a key for each worker | The worker that finishes the view change would read 12 MB of JSON twice. |
| **One deflated value for each host** | A worker may then be registered twice, which costs another view change at worst. |
| A general patch in etcd's delta, and no tree | The delta is written in every commit, and each new base would still go to all. |
| **Bases down a tree of launchers, as patches** | Each host still reads the delta from two members, so a relay can't make a read stale. |

## Measured

Bytes that a host is sent of the list, for records made by the real transitions (`patches_test.cc`). One host in eight passes them on eight times.
The view change is a job's first, which alters every member.

| | The record | A start: the tree alone | A view change: first patches | with offsets that are relative, and a look close by |
|---|---|---|---|---|
| 4,000 hosts of one worker | 1,007,767 | 155,451 | 86,177 | 17,784 |
| 400 hosts of 64 | 4,107,810 | 600,458 | 469,740 | 109,969 |

Stand-ins for 64 hosts, with real relays and five real members, by etcd's own metrics. One run each, on a machine with a load of 110. The stand-ins are in five processes,
each with a tree of its own, so 40 of the hosts read the list from etcd, and not 8.

| Before; after | Workers on a host | Registrations | Transactions | MB that etcd sent | Until the last has joined, s |
|---|---|---|---|---|---|
| A start | 4 | 261; 71 | 2,991; 1,936 | 6.4; 1.7 | 5.4; 5.4 |
| | 16 | 1,029; 106 | 11,542; 4,460 | 76.3; 5.8 | 16.1; 16.5 |
| A view change with the same list | 4 | 256; 73 | 2,126; 2,952 | 0.8; 1.0 | 2.1; 4.5 |
| | 16 | 1,024; 66 | 8,829; 3,700 | 5.3; 4.0 | 9.6; 12.2 |

The transactions that are left are polls, and go by hosts and seconds. Stand-ins have no neighbours to tell them of the new list, so they poll more than workers do.
**At this size a view change got no faster, and with four workers a host slower.** A shared read waits for the one before it, and a registration for its host's others.
Neither full size was run, since each stand-in keeps the whole record.

A registration first waited for the others only as long as reads are apart. That merged almost nothing: 311 writes for 100 hosts of four. Workers that share reads are
whole reads apart, so the wait is now four times the last read's time, and a sixth of the failure timeout at most.

## Limits

A site's etcd gets no relays. The worker that finishes a view change still reads every registration, and the eight hosts at the top read each base twice, in base64.
