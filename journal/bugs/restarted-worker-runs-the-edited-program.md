# A restarted worker ran the edited program

**Found by** an independent check of the default settings.

**How it showed.** A script was edited while its job ran, and then a worker was killed. The job exited with 0, and its array was a mix of both programs' results.

**Cause.** The launcher looked at the program's files only once, at its own start.

**Fix.** `CodeWatch` compares the files again before each restart, and once more when the new process joins, by when it has read them. If one has changed, the worker stays out, and the launcher names the file.
The files are those that the command names, and those that the workers report: the program, its libraries, and Python's modules, also ones that are imported later.
So wrappers and `python -m` are covered. We did not watch every module beside the script, since editing a plotting script there would have kept workers out.

What remains: the system's files and Python's installed packages, which are too many, and data files that no argument names. `job.parameter` is for those.
A launcher that is started anew compares only what its command names.

**Test.** `a_worker_is_not_restarted_on_an_edited_program` in tests/cluster/test_run_outcomes.py.

**Cost.** After an edit, a lost worker stays out. If it had the only copy, the job ends after `--unavailable-timeout`, and must be resumed.
A program that rewrites a file which its arguments name needs `--may-differ`, as it does for a resume.
