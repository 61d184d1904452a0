# Hosts with equal copies of more than 64 inputs are refused

**Found by** an independent check of resumes.

**How it showed.** The command is `add.py 2 parts/*`, with 70 files, of which one of the last has 2 MB. Each host has
its own copies, with the same bytes and other times. The hosts no longer form a job: one is refused
for `more-files`, which names no file. The advised `--may-differ` would stop comparing all of them.
Promise: "Files are compared by their bytes, up to 256 MiB in all" (docs/troubleshooting.md).

**Cause.** `files_of` (src/launcher/link/command.cc) folds the files past the 64th into one digest, of
the times of those above 1 MiB, and `add_bytes_of_large_files` skips them. Since 0635305e,
`allow_own_inputs` holds the hosts to that digest.

**Fix.** The files past the 64th get a digest of their bytes, and a sample, as one input and within the same budget.

**Test.** `test_fresh_copies_of_many_inputs_are_taken` in `tests/cluster/test_same_inputs.py`. The script that showed the bug passes too.

**Cost.** A launcher also samples the files that it reads whole, and 16 of those past the 64th. Of large files it reads at most 1.5 GiB, whatever their size and number.
