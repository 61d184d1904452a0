# A rebuild followed a folder from a reopened copy of the store

**How it showed.** A store of two machines was copied, the copy was reopened, and the store made one more commit. With one machine's folder from the copy, `--rebuild-ledger` went on from that folder, erased
the other, and ended well. The store's last commit was lost.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** A disk that is one commit beyond a reopening was always taken to hold a commit that had been under way, and of which no program knew.

**Fix.** That can't be so if two machines have recorded the commit, or if its run has finished. The plan is then refused, with both remedies, unless `--back-to-epoch` asks for it. Old disks count no more than before.
The cases in which neither sign is there, or the ledger is the copy's too, have [their own fix](folder-of-a-reopened-copy-undoes-one-commit.md).

**Test.** `a_rebuild_undoes_no_commit_for_a_folder_from_a_reopened_copy` in tests/cluster/test_store_files.py, and `ReopenPlan.ACommitThatWasSurelySavedIsGivenUpOnlyOnRequest`.

**Cost.** A `drop` leaves a finished run finished. So if a genuine reopening has undone a `drop` that was under way, and the next one lists the absent host with its old disk, that one needs `--back-to-epoch`.

**Independent check.** No refusal without a way out was found. The printed `--back-to-epoch` went on, on one host, also with a copy two commits ahead, and on two, and `verify` was then clean.
The rightful rebuild after an undone `drop` was not tried.
