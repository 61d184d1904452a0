# Three losses that no opening can see

**Found by** reading the rules, and then shown on pretend hosts. [An opening never guesses](../openings-never-guess.md) says how they were ended, and what is left as a limit.

Each pairs two histories that leave the very same bytes on every host that answers, and the same command. A launcher must act alike in both. In one, the manual promises a start without an operator.

| Bug | The harmless history | The harmful one |
|---|---|---|
| `added-hosts-are-missed-once-all-listed-disks-are-lost` | A first start on empty hosts | All listed disks were lost, and the added hosts, which have the store, are silent |
| `old-disk-passes-for-the-last-commit`, two hosts | A job stopped at epoch 5, and b's disk was lost | It went on to epoch 9, b's disk was lost, and a's was put back to 5 |
| The same, with a host struck off | Host c died for good, and a and b stopped at epoch 5 | Then a died, b went on with c, b's disk was put back to 5, and c is only left out |

**What could be done.** Each harmless history could be made to need an operator: `--new` at every first start, and `--rebuild-ledger` after every loss in a small job. A word that must always be given tells nothing, though.
The memory of a host that was not rebooted shows that its disk was put back. But the data is gone by then, and a store that is restored on purpose looks the same.

**What was done.** Where a difference can be recorded, it now is: [a struck-off host beside an empty disk](struck-off-host-takes-the-last-commits-with-it.md), and [added hosts that call](replaced-hosts-begin-a-second-store.md).
A store that 0.2.0 has moved off its listed hosts is the first row, since their folders were drained and removed.

**A shared device** is of the same kind (`both-copies-lie-on-one-hidden-device`). Two hosts that each mount a file system on a block device of their own can't see that one server holds both devices, any more than two virtual machines can see their hypervisor.
