# Hosts that had swapped names opened the store at an old commit

**Found by** an independent check of openings, on pretend hosts.

**How it showed.** One of two racks had crashed, and the other had gone on. After a reboot two pairs of hosts had each other's names. The old rack was started first, opened the store alone, and went on from step 8 of 18.

**Cause.** A machine that no offer had kept its old name, although a witness answered under that name now. `Quorums` keeps machines by name, so the two became one, and three absent machines shrank to one.

**Fix.** `PresentNames` (`recovery/reopen/present_names.h`) matches a list of machines with the offers, and never gives two of them one host. It goes by the folder's id, by the name that a disk or a promise has recorded in the list's own opening,
and only then by older names. A machine whose name another has taken is absent, and counts as silent.

**Other ways.** To call a machine absent whenever the host of its name has disks of another name would shut a store whose renaming only some disks have recorded. `AHostKeepsTheNameOfAnOpeningThatItsDisksHaveMissed` guards that.

**Test.** `AHostDoesNotStandForTheSilentMachineWhoseNameItHasGot` in tests/unit/recovery/reopen/opening_test.cc.

**Cost.** It [caused a stop](swapped-names-and-one-lost-disk-shut-the-store.md), which is fixed.
