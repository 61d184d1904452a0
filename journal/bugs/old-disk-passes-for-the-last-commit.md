# A disk that was put back passed for the last commit

**How it showed.** Two hosts made some commits, and one's disk was put back to a snapshot. The other's disk was lost, or that host was struck off `--hosts`. The store opened at the snapshot's commit, with no warning.

**Cause.** If every listed host answered, an opening trusted its witnesses without their marks. It waited for a host that was struck off only beside an empty disk.

**Fix.** A lone witness must be marked. Two witnesses of a two-machine commit must both be marked, or else hear the hosts that were struck off. Otherwise the launchers print the command with `--rebuild-ledger`.

**Test.** `a_lone_witness_without_a_mark_needs_the_printed_command` in tests/cluster/test_rebuild_ledger.py, and `a_host_that_is_struck_off_the_list_takes_no_commit_with_it` in test_other_stores.py.
`LONE_WITNESS_NEEDS_NO_MARK` and `STRUCK_OFF_HOST_IS_AWAITED_ONLY_BESIDE_AN_EMPTY_DISK` in tests/model/opening.pml.

**Cost.** The harmless histories look the same, and need that command too: [openings-never-guess.md](../openings-never-guess.md).
