# Slurm's racks kept a store of four hosts from opening without one

**How it showed.** Four hosts lay under the switches a, a, b and c, and nobody had given `--rack`. The power failed, and the host under c stayed away.
The other three waited for it, and advised `--rebuild-ledger`. Without racks, any three of four open the store.

**Found by** [an independent check](../racks-check.md), by reading and then on real processes.

**Cause.** To outlast the rack a, the two other hosts must be a quorum. After a reboot, one of them alone can't show that its disk has not been put back. So the rule for opening is right,
and those racks trade one kind of loss for another.

**Fix.** Slurm's racks don't count if just two hosts, in a rack each, are outside the fullest one. `--rack` still does, and the manual gives its price.

**Test.** `NorIfAStoreWouldThenNotOpenWithoutOneMachine` in tests/unit/rpc/roster_test.cc.
