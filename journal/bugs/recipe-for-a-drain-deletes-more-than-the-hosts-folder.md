# The documented recipe for a drain deleted more than the host's folder

**Found by** an independent check of the documents' commands.

**How it showed.** `epocharray drain --dir DIR && rm -r DIR` removed the user's own files there. With `--shared-disk` it removed both copies of everything, under the running job.

**Cause.** The recipe removed `--dir`, but `drain` vouches only for `DIR/HOST`.

**Fix.** The help and the manual no longer remove anything. `drain` prints the folder that is free, and any folder in it that was set aside, which no drain copies.
The manual's steps to remove a store had the same flaw, and now spare the user's files.

**Cost.** The operator types a second command.

**Test.** `test_the_example_of_drain_spares_the_users_files_and_the_other_hosts` in tests/cluster/test_drain.py runs the help's example, and removes the printed folder.
