# A search in a folder of checkpoints made it look empty

**Found by** an independent check of the operator's tools.

**How it showed.** `knn --dir saved` failed, but left an empty store there, which every reader then preferred.

**Cause.** Any launcher made a store in any folder.

**Fix.** No store is begun among checkpoints, unless that folder is also the job's `--checkpoint`. The refusal names `--from`. A folder that has such an empty store already is still read as `saved@EPOCH`.

**Test.** `no_store_is_begun_in_a_folder_of_checkpoints` in tests/cluster/test_run_outcomes.py.

**Cost.** None.
