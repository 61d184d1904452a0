# `export` ignored `--from`, and said that it restored

**Found by** an independent check of backups and restores.

**How it showed.** `epocharray export x x.npy --dir saved --from saved@2` logged "restoring the checkpoint saved@2", exited with 0,
and wrote the rows of the folder's last checkpoint.

**Cause.** `export` reads a folder of checkpoints, or a lone host's disks, in its own process. `--from` and `--checkpoint` reached only the
temporary store of the job that writes the file. `verify` without `--repair` ignored both too.

**Fix.** Wherever those two commands start no job on `--dir`, they refuse both options, and say what to give instead.

**Test.** `a_command_that_starts_no_job_refuses_from_and_checkpoint` in tests/python/test_readers.py.

**Cost.** A script that gave those options to no effect must leave them out.
