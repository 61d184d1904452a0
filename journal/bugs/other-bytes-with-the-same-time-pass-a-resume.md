# A file of 2 MB with other bytes passes a resume if its size and time are the same

**Found by** an independent check of resumes.

**How it showed.** A table of fixed size is replaced during a stop, and has the same time, as every file has in an
archive or image that is built reproducibly. The resume exits with 0 and 203, neither 5 nor 500.
Promise: "Files are compared by their bytes, up to 256 MiB in all" (docs/troubleshooting.md).

**Cause.** the launcher reads all of the file, and both digests are in `contents`. But
`differing_keys` (src/ledger/record/inputs.cc) uses those only to excuse a difference in `files`,
never to find one. Hosts and earlier named runs are compared by the same code.

**Fix.** Where both sides have a digest of all the bytes, that decides either way. A sample that differs is always a difference.

**Test.** `test_other_bytes_of_the_same_size_and_time_are_refused` in `tests/cluster/test_same_inputs.py`. The script that showed the bug passes too.

**Cost.** A launcher also samples the files that it reads whole, and 16 of those past the 64th. Of large files it reads at most 1.5 GiB, whatever their size and number.
