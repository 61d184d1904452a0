# After `--resume` was refused, the older version could not finish its run

**How it showed.** An independent check crashed a job of ac2ff59 on two hosts, and one on three. This version refused `--resume`, and said "Nothing was changed, so finish it with that version". That version then ended with "there is no ledger to use".

**Found by** an independent check.

**Cause.** [The fix for another port](another-port-strands-the-ledger.md) gave etcd's members new URLs as soon as a launcher led the ledger, and so before any worker could refuse. The older version can neither read nor dial those.

**Fix.** While the record has format 1, the controller renews no URL and adds no member. It does both once this version's workers have written the record.

**Test.** `EtcdLedger.KeepsTheUrlsOfAnOlderVersion…` in tests/unit/ledger/backends/etcd_ledger_test.cc. By hand, ac2ff59 finished its refused run on two, three and five hosts, and on three of which one was wiped.
With `--resume-changed` those stores went on, and so did one that grew from two hosts to three.

**Cost.** The ledger of an older store begins to grow only once the first job's workers have started. Their first commit waits for that, as before.

**Independent check.** A crashed run of ac2ff59 was refused with `--resume` on two hosts and on three, with another `--port`, and without `--resume`. That version then finished it with the right answer, and this one went on from there.
