# An old disk beside an empty one opened behind an added host

**Found by** an independent check of what tests/model/opening.pml exempted.

**How it showed.** D was added to a job of A and B. B lost its disk, and A and D saved ten more phases. After a power failure, A came back with a backup from before D had joined.
A and B opened the store at that old commit and exited with 0, although D's launcher was running.

**Cause.** The answers counted as complete once the listed hosts and the old commit's machines had answered. No disk among them named D.

**Fix and cost.** As for [replaced-hosts-begin-a-second-store](replaced-hosts-begin-a-second-store.md).

**Test.** `test_an_old_disk_beside_an_empty_one_hears_of_an_added_host` in tests/cluster/test_added_hosts.py. For a D that is silent, tests/sim/launchers/added_hosts_test.cc, and the model, which has lost its exemption.
