# After a failed `verify`, `discard` erased the last sound copy

**Found by** an independent check of openings, on pretend hosts.

**How it showed.** A host set its folder aside for a checkpoint, whose restore failed on a flipped bit. A `verify` job then failed with "there is no store". After that, `discard` erased the folder.

**Cause.** The launcher took any running worker as proof of the restore, also one of a job without `--checkpoint`.

**Fix.** The launcher no longer judges. A mark names each epoch that has given way, and `discard` frees such a folder only if a present folder of the host has a commit that descends from it (`awaits_restore`).

**Other ways.** To ask whether the job has `--checkpoint` would still trust a job with another folder of checkpoints.

**Test.** `a_folder_that_gave_way_is_kept_until_the_restore_has_succeeded` in tests/cluster/test_taken_folders.py. The test after it shows that a mere restore frees the folder.

**Cost.** `discard` reads manifests. It refuses such a folder again if the host's present folders are lost, or over a thousand jobs later. The operator can then remove it by hand.
