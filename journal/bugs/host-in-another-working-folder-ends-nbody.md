# A host that came back in another working folder ended a job of one of our own commands

**How it showed.** Three hosts ran `nbody in.npy`. One was killed, and was given the same command in another folder, as a study's loop or a new login does. It joined the job,
found another `in.npy`, and every host exited with an error.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Our own commands had no inputs to compare, since they check their files themselves. But a worker does that only once it is a member, and its error is then the job's.

**Fix.** On several hosts, the working folder is an input of such a command, if one of its words looks like a file's relative path. The host is refused, and the job goes on.

**Test.** `test_nbody_goes_on_when_a_host_comes_back_in_another_working_folder` in `tests/cluster/test_runs.py`.

**Cost.** If the folder with the files has moved, a resume on several hosts needs the printed `--may-differ PWD`.

**Independent check.** On two hosts, `nbody`, `fof`, `import` and `export` were resumed with their outputs in place, and refused only in another folder. But `--dt 1.e-3` was taken for
a relative path, so a command with only absolute paths was refused there too. A number no longer counts (`Inputs.OnlyARelativePathHoldsOurOwnCommandToItsWorkingFolder`).
