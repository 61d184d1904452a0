# What one of two racks saved alone was lost with it

**How it showed.** Rack b failed, and rack a went on with both copies of each block. When a was lost too, and b came back, the commits since were gone.

**Cause.** A view change waited for the second rack only for a while, and not at all for one host or for Slurm's racks.

**Fix.** A generation whose machines share a rack is blocked, like one without a quorum. No store opens on such hosts, and no drain leaves only them. [The design](../racks.md#two-racks-or-nothing-commits) has the options.

**Test.** `nothing_is_saved_or_opened_in_one_of_two_racks` in tests/cluster/test_racks.py, and `JobRacks.*` in tests/unit/recovery/reopen. The simulator fails any such commit, and catches `one-of-two-racks-commits-alone.patch`.

**Cost.** A job in two racks stops when one is lost.
