# A ledger from before a reopening was refused without a remedy

**How it showed.** The `ledger` folder of a store on one host was put back to a backup from before a `--rebuild-ledger`. Every job ended with "has been reopened with a newer ledger
than this one", and did not say what to run. Nothing was lost.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The launcher knew only the messages about an older ledger of the same incarnation.

**Fix.** On one host it prints the command with `--rebuild-ledger` for this one too. On several hosts it does not, since the newer ledger may be in use elsewhere.

**Test.** `a_ledger_from_before_a_reopening_is_refused_with_the_remedy` in tests/cluster/test_store_files.py.

**Cost.** None.

**Independent check.** The test fails without the fix, and the printed command opens the store. But the same message comes when a machine's folder is taken from a copy of the store that has been reopened.
The printed rebuild then went on from the copy, and undid the store's own last commit. So it is now printed only if all the disks are of one incarnation
(`no_rebuild_is_advised_for_a_folder_from_a_reopened_copy`). An operator who asks for that rebuild unprompted still loses that commit: to the disks it looks like one that was under way when the ledger was lost.
`ls` and `verify` on the old ledger say that no disk has the store's last commit, and name no remedy.

**Independent check** of that mend. Its test passes, and so does the one of the printed command. The rebuild that is asked for unprompted is [another bug](rebuild-follows-a-reopened-copy.md).
By the code, the advice is also withheld from a store whose own disks are of two incarnations, as after an interrupted reopening. Nothing is lost by that.
