# A saved loop was skipped on a resume, though it would now have more items

**How it showed.** A loop over the 20 files of a folder was saved, and the job stopped later. Resumed with 30 files in the folder, it skipped the loop and exited with 0.

**Cause.** Only the phase's body knew the count, and a replay can't call it. The program had no way to say what its inputs were, but for a phase's name.

**Fix.** `Job::parameter` declares a value. It rides on the next sync, which compares it among the workers and saves it with the run. A worker compares its unsaved values with the run's when it declares them, after each recovery, and before each sync.
An input that nobody declares is still not seen, for the reason below, and docs/guarantees.md lists that as an assumption.

A small phase for each value was the other design. It needs no new record, but programs that call `sync` could not use it, a loop would forget it, and adding a declaration would make a stopped run unresumable.
`declare_task` and the stamps of input files stay phases: a program may run many tasks, hosts' own copies of a file differ in their times, and stopped runs have saved those phases.

**Test.** tests/python/test_parameters.py.

**Cost.** No sync. Of a value above 256 bytes, its start, its length and a CRC-64 are kept.

**Found by** an independent check.

**Independent check.** `ea_parameter` refuses another value from C and Fortran, even if the program ignores its status. The former bug's script declares nothing, and so still reads 20 of 30 files with exit code 0, as the assumption says.

## Why the library can't find it out by itself

Take one program. Its first phase lists a folder, and shares out the files. Its second phase starts a converter, which puts ten more files there. Now compare two histories:

1. The converter has written its files when the hosts lose power. A run without the fault reads 20 files, so the resume must skip the first phase and finish (P62).
2. The hosts lose power just before the converter writes. The operator adds ten files, and wants all 30 read. The resume must not exit with 0.

The program, the command, the store and the folder can be the same in both, byte for byte, since the second phase has saved nothing. So whatever a resume looks at, it does the same in both, and is wrong in one.
That rules out each of these:

- Running the body as far as `share`. It finds 30 in both. It would also repeat what the body does outside the store, and read arrays whose contents are gone.
- Recording the folders that the program lists, as Python's audit hooks could. They differ from the record in both. A count may also come from a database or a C library, which no hook sees.
- Comparing the variables that the body captures. They may rightly hold the rank, a time, or this list of files.

What is left is to refuse both, until the operator says which it is. But any body may read any input, so that is every resume, and `--resume` already says that the inputs are the same
(the assumptions in docs/guarantees.md). Nor would the count be enough: 20 other files would pass. Only the program can say what its inputs are, as it does with `describe` or a phase's name.

## And for `describe`

On later contents a right program may get another count (journal/bugs/ended-loop-is-not-checked-on-resume.md). So the store would have to keep all that `describe` has read, which may be every array,
to the end of the run, for each loop. It keeps only the last commit. The limit of 1024 reads could be raised, but not lifted: each takes 36 bytes of the saved results.
