# A branch that lost its disks before its first checkpoint was resumed as its source

**How it showed.** A finished program ran again on its own result, with `--from`, and was killed early. On empty disks `--resume` ran no phase, and exited with 0 and the source's answer.

**Cause.** Nothing that was left told that the branch had begun. An early checkpoint only shortened that time.

**Fix.** The [head](../heads.md) says that the run began anew, before the program starts. Such a resume is refused, and names `--start-over`. The early checkpoint is gone.

**Test.** `a_run_that_loses_its_disks_early` in tests/cluster/test_heads.py.
