# After a lost machine, a corrupt block could not be mended by writing it again

**How it showed.** One machine was lost, and the other copy of one block was corrupt. A phase that overwrote exactly those records failed
with `DataUnavailable`, as did every other sync on that store.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The repair gave up a whole extent if one block failed, and did not ask whether that block had been written anew.

**Fix.** The repair notes lost blocks one by one. If each of them has been staged by the prepare, the extent's other blocks are staged
beside them, and the commit gains the extent. It gets no seal, so a rollback leaves nothing that could pass for a copy.

**Test.** `so_can_one_that_has_lost_its_other_copy_with_a_machine` in tests/cluster/test_store_files.py, and
`Disks.ALostBlockCanBeWrittenAgainAfterTheLossOfAMachine` in tests/sim/directed.

**Cost.** None. All of the lost blocks must still be written in one epoch.

**Independent check.** Two neighbouring blocks were lost. Writing one of them failed, and so did a read. Once two workers had written both, the store
had two sound copies, and outlasted the loss of a second machine.
