# An older release's store ran on apart from its checkpoints

**Cause.** A store that only 0.2.0 or 0.3.0 had used recorded no folder of checkpoints. So a job without `--checkpoint` ran on it although its run had gone on elsewhere,
and left no head in the folder, whose lone checkpoint was then restored over that job's commits.

**Fix.** The last job's `status.json` names the folder. It is kept before a later status replaces it. Until the store has recorded a folder, a job must give that one, or `none`, and a reader consults it.
To record the folder unasked would have refused every old store whose folder is gone, also with a new `--checkpoint`.

**What no file tells.** Two histories lie wholly within the older release, and leave the bytes of harmless ones that must open with no option:
a store whose last job there had no `--checkpoint`, although an earlier one had; and a store that went on beyond its folder's first checkpoint, and is not given.
Neither erases anything, and in the second the store is refused as outdated once it is used. They stay [a known bug](../../tests/known_bugs/old-folder-with-one-checkpoint-passes-for-a-backup).

**Tests.** The last three of tests/old_stores/test_old_stores.py.
