# After a host was lost, `drop` could not make the room that the repair needed

**How it showed.** Two of three hosts were left, with room for one of two arrays. A job ended with `OutOfDisk`, rightly. `drop` of the other
array then ended in the same way, and only a larger disk or another host got out of it.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** The first commit after a loss waited until the arrays that stay had two copies again, and the dropped array's slots were freed only
after that commit. The job that failed had also filled the disks with rebuilt copies of the array that was to go.

**Fix.** The same as for [drop-cannot-make-room-for-a-repair](drop-cannot-make-room-for-a-repair.md): `drop` commits without the repairs if
they find no room. That commit also frees the copies that were rebuilt for the dropped array. A view change follows, and plans the repairs anew.

**Test.** `tests/cluster/test_full_disks.py`: `drop_makes_room_on_full_disks_for_a_lost_hosts_copies`, on ext4 and XFS.

**Cost.** As for that bug.

**Independent check.** The tests of both bugs fail, at their `export`, if the skipping of repairs alone is turned off. For the rest, see that bug.
