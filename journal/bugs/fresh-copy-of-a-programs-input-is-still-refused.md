# A program could not be resumed with a fresh copy of its input

**Found by** a check of an earlier fix.

**How it showed.** The next allocation had copied a file of 2.4 MB again, with plain `cp`.

**Cause.** A file above 1 MiB was compared only by its size and time.

**Fix.** The launcher also reads up to 256 MiB of such files, and equal bytes outweigh another time. The old digest stays, so that a run of 0.2.0 still resumes. We did not trust a sample for larger files, since it would miss an edit. Those still need `cp -p` or `--may-differ`.

**Test.** `a_resume_takes_a_fresh_copy_of_a_large_input_and_no_other_bytes` in tests/cluster/test_same_inputs.py.

**Cost.** Each launcher reads up to 256 MiB at its start, and 16 MiB of each larger file.
