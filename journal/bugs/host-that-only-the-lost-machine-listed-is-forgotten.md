# A host that only the lost machine had listed was forgotten

**Found by** an independent check of [an earlier fix](added-host-that-lists-itself-replaces-another.md), by reading and then in the launchers' simulator.

**How it showed.** Host a ran with `--hosts a,b,c`, and b with `--hosts a,b`. Then b was stopped, and a went on with c. Host a lost its disk, and was started with the shorter list. The store opened at b's old commit.

**Cause.** The ledger counted c as listed, since b would hear of it from a. But b remembered only its own list, and so did not know that c had been struck off.

**Fix.** Each disk's copy of the ledger has the ledger's list, and so has each promise to an opening. Those hosts count as struck off unless they answer.

**Test.** `AHostThatOnlyTheLostMachineListedIsAwaited` in tests/sim/launchers/added_hosts_test.cc.

**Cost.** One more list of hosts on each disk.
