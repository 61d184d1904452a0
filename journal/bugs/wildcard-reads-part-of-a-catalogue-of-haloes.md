# A wildcard read a catalogue of haloes that lacked a file, or had one too many

**How it showed.** `import 'fof.*.hdf5:Group'` stored 20 or 40 of 30 haloes, and exited with 0, although the header said
`NumFiles` = 3. Naming a stray `fof.7.hdf5` read files 0 to 2, and not that one.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** Only the rows of a `PartTypeN` were compared with the header. Nothing checked that the named file was among
those that it stood for.

**Fix.** For any other part the files are counted. A file whose number is not below its own count of files is refused.

**Test.** `test_a_catalogue_of_haloes_needs_just_the_files_that_it_counts` in tests/cluster/test_snapshots.py.

**Cost.** A wildcard can no longer choose some files of a catalogue, as it never could of a snapshot.

**Independent check.** The test fails without the fix. Reading it found no fault. The files were counted, and not told apart, so [a copy of one in place
of another](copy-in-place-of-a-piece-passes.md) passed.
