# A job's own snapshots keep a host out that was shut down and comes back

**Found by** an independent check of resumes.

**How it showed.** The command names a folder for its snapshots, which has some already. One of three hosts gets
SIGTERM, as at a reboot, before the job writes its next one. The others go on and write it. The host
returns with the same command, and is refused: "this job is not like the run that it would
continue". The message advises `--resume-changed` first, and then `--may-differ`.
Promise: with `--run`, "one command starts a run, brings a host back" (docs/operations.md), and a
folder is compared only "if the job has left it unchanged" (docs/troubleshooting.md).

**Cause.** `note_fate` (src/launcher/supervisor.cc) notes the folders when this launcher ends, although
its job goes on, and `why_refused` heeds `changed_folders` before `may_join`. The note should count
only if the run has made no commit since.

**Fix.** A host's note of its folders does not count while the job that it left runs on without it.

**Test.** `test_only_a_jobs_own_snapshots_keep_no_stopped_host_out` in `tests/cluster/test_same_inputs.py`. The script that showed the bug passes too.

**Cost.** Such a host is not held to its folders, as after a crash.
