# The printed `--rebuild-ledger` command said nothing of hosts that had been added

**How it showed.** A fourth host had joined a job of three, and held blocks. After the ledger was lost, the printed command listed the first three only.
The fourth host refused its own command, and on the others it gave that host's disk up for lost.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The command is the launcher's own command line, and a host that joins is in nobody's `--hosts`.

**Fix.** The advice now names every host that holds blocks and is not listed, and says what to add to `--hosts`. It is not added for the operator,
because no disk tells such a host from a lost one that was left out on purpose.

**Test.** `the_printed_command_names_a_host_that_was_added` in tests/cluster/test_rebuild_ledger.py.

**Cost.** None.

**Independent check.** Two hosts were added to three, and the ledger was lost. All five named both, and the amended commands finished the run. At fcb688c a host whose disk was empty named none but itself,
and so did all if the added hosts held no blocks. The commands then differed in `--hosts`, and the rebuild was refused, or went on without hosts that held nothing that it needed.
