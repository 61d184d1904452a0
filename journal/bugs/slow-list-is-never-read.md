# A worker never read a list of members that took etcd more than two seconds to send

**How it showed.** A job of 1,000 workers on a starved machine ended with `can't reach the ledger`, whatever its `--failure-timeout`. 4,000 stand-ins for workers
on a busy machine kept five members of etcd occupied with handshakes that they had given up.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The timeout of a try grew after each failure, but only to 3 s, and any quick answer set it back. Each read of the list begins with a small
request, so the large one never had more than 2 s. Clients that were turned away all came back after 50 ms.

**Fix.** Large and small calls each have a timeout of their own. A large one may grow to three failure timeouts. So may the small ones of the workers far down
a large job's list, which also pause longer between tries. The list is also [compressed](ledger-record-outgrows-etcd.md).

**Test.** `EtcdLedger.ALongListThatIsSlowToComeIsReadInTheEnd`. tests/cluster/test_large_jobs.py starts stand-ins, and takes them through a view change.

**Cost.** After a long silence of all members, a worker may notice their return later: by up to a quarter of the failure timeout, or up to three if it
is starting or far down the list. It was 3 s.

**Independent check.** A job of 16 workers finished with a real site's etcd behind a link of 200 kbit/s. Its list was short, so this tried the small calls, and not a large job's list.
