# A host did not start if its `--dir` was the top of a new disk

**How it showed.** A user other than root gave `run --hosts` a `--dir` with a `lost+found`, and no data yet. The launcher failed with `Permission denied`. ac2ff59 did not. `status --dir` and `report --dir` failed on such a folder too, as they did in that version.

**Cause.** An empty host looks into every folder of `--dir` for [its part under another name](renamed-hosts-start-an-empty-store.md), and those two commands look into each for a status.

**Fix.** The launcher passes over folders that it may not enter, and the commands over `lost+found`.

**Test.** `test_a_folder_of_another_user_in_dir_does_not_stop_an_empty_host` in tests/cluster/test_other_stores.py.

**Cost.** None.

**Found by** an independent check of the fix for [some renamed hosts](some-renamed-hosts-get-no-advice.md).

**Independent check.** Its test fails without it. Beside a closed `lost+found`, `run`, `status`, `ls`, `verify` and `report` worked on one host, and jobs and a rebuild on two. `status --dir` still fails, and names the folder, if `--dir` holds a closed folder of another name.
