# A start and a view change of 4,000 workers

The bugs were [the list's size](../bugs/ledger-record-outgrows-etcd.md) and [the limit on one try](../bugs/slow-list-is-never-read.md). To check the fixes,
tests/cluster/stand_ins.cc stood in for 400 hosts of ten workers with long names. Each had a real client of the ledger and the real `Admission`, and all
used five real launchers with their etcd. The machine had 32 cores and a load of 60 to 100, so a member of etcd got about half a core. One run each:

| | Start | View change |
|---|---|---|
| Compressed list, tries of at most 3 s | Not done after 100 s | |
| Both fixes, the default `--failure-timeout` of 5 s | 26 s | 19 s |
| Both fixes, `--failure-timeout 20`, on a busier machine | 72 s | 16 s |

All 4,000 were members each time. The list takes 125 KB, so a view change now reads 1.3 GB in all, since each worker asks two members, in base64.

**What this does not show.** Stand-ins have no disks, and don't watch each other. Here the last of them read the list many seconds after the first, and real
workers would have taken so late a neighbour for silent. On hosts as starved as these, a job of this size needs a longer `--failure-timeout`.
