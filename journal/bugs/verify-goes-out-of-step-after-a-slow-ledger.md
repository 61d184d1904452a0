# One slow answer of the ledger, or a host that joined, made `verify` fail

**How it showed.** One of four hosts could not open a new connection to etcd for seven seconds, and `verify` of a sound store ended with
`map::at`. When a host joined while the disks were being read, it ended with `the workers are out of step`.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** `verify` made two syncs that nothing told apart, and a worker could begin again at the first while the others went on. It did so when
its own new client of the ledger gave up, and when it was admitted at the last commit.

**Fix.** `verify`, `ls` and `drop` now run their steps and pass the job's last barrier in one generation (`Client::leave_after`). After an abort every
worker begins again. The audits travel in barriers, which commit nothing. A worker takes the ledger's record from its own memory.

**Test.** `verify_outlasts_what_happens_while_it_reads_the_disks` in tests/cluster/test_array_on_hosts.py. The read that could be slow is gone.

**Cost.** A failure between the verdict and the job's end makes `verify` read the disks again. `verify` makes one commit fewer.

**Independent check.** The first script passes. On a damaged store, rank 0 was killed before and after each of its reports that follow the last barrier. One of the six cases
[exited with 0](killed-verify-passes-a-damaged-store.md). A host that came too late to be admitted exited with 1.
