# After two disks were lost, whole arrays could not be read

**How it showed.** Two of six machines lost their disks, and with them both copies of a part of one array. `export` of another, whole array
waited and failed. So did `drop` of the damaged one. No command made the store usable again.

**Found by** trying the product as an operator would.

**Cause.** A generation was blocked as long as any extent had no copy, whatever its job wanted. `--rebuild-ledger` refused likewise.

**Fix.** The commands that look after a store now run in such a generation. The layout gives each unavailable extent two stand-ins that answer
"not here", so every path of a read ends in `DataUnavailable` with no code of its own. Their commits are forced to skip the repairs, and so
leave the absent disks valid; one that changes a block is refused. `verify` lists the lost records. `drop --lost` releases them in one commit, if all
listed workers are there and all damaged arrays are named. That commit replaces the saved run. `--allow-missing-data` lets a rebuild go on.

**Options not taken.**

- *Let every job run.* Its first write makes the absent disks old, so a host that was only late would lose its data. An empty folder is no proof
  of a loss either: it may be a disk that is not mounted.
- *Give up one array at a time,* by a commit that skips the repairs. A late disk would then return with an extent that the map has released, and
  its old blocks would show through if that extent were written there again. Dropped arrays are safe, since their ids are never reused.
- *Give up by `discard`.* It releases only extents whose 32 blocks were all discarded, which an array's last extent can't be.
- *Read a lone host's disks although extents are missing.* A host that the job had left behind would export old data with exit code 0.

**Test.** tests/cluster/test_lost_records.py, and tests/sim/directed/lost_extents_test.cc.

**Cost.** Two options. `drop --lost` reads the whole store, as `verify` does. A program that uses only whole arrays still waits for the operator.

**Independent check.** It found three faults in `drop --lost`, all mended.

- The command counted workers to learn whether a listed host was late. Two added hosts made up the count, and the records of two late hosts were given up with exit code 0.
  A host that had joined later was not counted at all.
- With more workers on one host than on the others, the count could never be reached.
- If rank 0 was killed just after the commit, the command said `no records are lost`, although it had just zeroed some.

The count is gone. Every absent machine that has blocks must now be named with `--gone`, and the ranges are logged before the commit. The test of the late host was replaced
by one that also adds hosts. These held: a kill at each sync of rank 0 and of another worker, hosts that come in the middle of a command, stores with one copy, a saved tree, a site's etcd, disks that return after the commit, which are set aside,
and a second rebuild with the hosts that `--allow-missing-data` had left out.
