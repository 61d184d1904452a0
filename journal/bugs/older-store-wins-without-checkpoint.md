# An older store won if the job was started without its `--checkpoint`

**How it showed.** A run on six hosts stopped at a checkpoint, and two of them went on from there. All six then started without the option, those two late. The old store opened, and repeated saved steps.
It also won if every write to `latest-store` had failed, and `export` gave an outdated store's data.

**Cause.** The store did not know its folder, a failed note only warned, and the store on more hosts won.

**Fix.** [Heads](../heads.md). The store records its folder, and nothing commits unless the job's head is written.

**Test.** `an_outdated_store_waits_for_the_live_one` and `nothing_commits_unless_the_head_is_written` in tests/cluster/test_taken_folders.py, and `an_outdated_store_gives_nothing` in tests/cluster/test_heads.py.

**Cost.** A restore after a crash needs `--abandon-store`, and a store whose folder was removed needs `--checkpoint none` once.
