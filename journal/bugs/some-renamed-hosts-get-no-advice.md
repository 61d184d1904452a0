# If only some hosts were renamed, none said how to go on

**How it showed.** Two hosts swapped addresses, and were told that their disk is shared. Two of five got new addresses, joined as empty hosts beside their own data, and the job found no copy of some blocks.
Nothing was lost, but no printed command helped.

**Cause.** The command that renames a host's folder was printed only where a new store would otherwise have been made.

**Fix.** A launcher that began with an empty folder beside one with data prints it whenever it fails, unless its job has saved something in the new folder.

**What is left.** Once a job has written to the new folder, later jobs don't repeat the advice: nothing tells them from a host that was renamed long ago. With `--shared-disk`, where any new host sees others' folders, it is still printed only if no host has the store.

**Test.** `test_two_renamed_hosts_among_others_say_how_to_go_on` in tests/cluster/test_other_stores.py.

**Cost.** None.

**Found by** an independent check of the operator's tools.

**Independent check.** Both cases of its test fail without it. The change was read. The search for another folder, which is older than this fix, [failed on a `lost+found`](lost-and-found-stops-an-empty-host.md).
