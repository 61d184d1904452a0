# The hosts of an earlier allocation outvoted the store that had gone on

**Found by** an independent check of openings, on pretend hosts.

**How it showed.** A run on four hosts stopped with a checkpoint. Three others went on from it, and were stopped without one. Started on all seven, the run repeated their steps on the old store.

**Cause.** Of two stores, the one with more hosts won, whatever their histories.

**Fix.** With `--checkpoint`, a launcher's status has the latest authors of its disk's commits. A store that another descends from counts against none (`PeerTable::has_sequel`), and its hosts give way to the checkpoint.

**Test.** `an_earlier_allocation_does_not_outvote_the_store_that_went_on` in tests/cluster/test_taken_folders.py.

**Cost.** With `--checkpoint`, a launcher reads one manifest twice at its start. The old store still wins if the newer one's hosts are fewer, and start so late that it has been opened.
