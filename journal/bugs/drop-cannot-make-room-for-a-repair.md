# After a lost machine had filled the others, `drop` failed with OutOfDisk too

**How it showed.** Three hosts were at 89% of their quotas, and one was lost for good. Jobs ended with `OutOfDisk`, as they should. But so did
`drop` of the array whose space would have been enough, and so did `export` and `verify`.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Every commit waited for the lost copies to be rebuilt, and only a commit could free the room for them.

**Fix.** In `drop`, `export` and `verify` a worker says in the sync's first round if its repairs found no room. If the epoch changes no block,
it then commits without the repairs and without their amendments to the map, and every disk keeps the copies that it has. The command warns of
that. `verify` counts the copies on absent workers as missing. A program's own sync still waits for two copies, as promised.

**Test.** `tests/cluster/test_full_disks.py`: `drop_makes_room_in_full_quotas_for_a_lost_hosts_copies`.

**Cost.** A new field in the sync's message. `drop` and `export` can end with 0 while some blocks have one copy, and the next job rebuilds the
other.

**Independent check.** One more fault after such a commit lost data: [export-on-full-disks-gives-up-a-copy](export-on-full-disks-gives-up-a-copy.md).
With that mended, killing such exports, a `drop`, the loss of a second host and `--rebuild-ledger` lost nothing. `status` showed one copy.
