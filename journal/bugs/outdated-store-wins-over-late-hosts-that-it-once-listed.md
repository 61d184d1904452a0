# An outdated store won over late hosts that it knew

**Found by** two independent checks of openings, on pretend hosts.

**How it showed.** A run stopped at a checkpoint, and went on from it on two other hosts. Then all hosts started, those two 8 s late. The old store opened, and repeated their saved steps.
In one check the old store had only listed the two hosts. In the other (`outdated-store-wins-over-its-own-late-rack`) they were one of its own racks.

**Cause.** A store waited only for silent hosts that were strangers to it. Nothing told it that the run had gone on elsewhere.

**Fix.** A job that runs with `--hosts` and `--checkpoint` writes its store's id to `latest-store` in that folder. Any other store then waits for every listed host, unless `--new` is given.
Jobs that only visit, such as `ls`, don't write the file. The rule does not depend on the state of any old disk, so a damaged one can't switch it off.

**Other ways.** To wait for once listed hosts whenever the store is no further than its checkpoint misses the store's own rack. To wait for those too would stop every resume that lacks a rack.
The store of the last checkpoint is no hint if the later job took none, so it only stands in for a missing file.

**Test.** `an_outdated_store_waits_for_once_listed_hosts_that_have_gone_on` in tests/cluster/test_taken_folders.py, and `AStoreThatHasASuccessorWaitsEvenForItsOwnHosts` in opening_test.cc.

**Cost.** One more file in the folder. A run that returns to its old store while a listed host is down needs `--new`, or a list without that host.
