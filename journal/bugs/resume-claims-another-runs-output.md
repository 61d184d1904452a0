# A resumed command claimed any file that had its output's name

**How it showed.** Two stores were exported in turn to one file. The first export was then given again with `--resume`. It said that it had written the file, and exited with 0, but the file had the other store's rows. So did `knn` in another working folder, beside an older file.

**Cause.** A replay checked only that the name exists.

**Fix.** The resume of a command compares the file's size and time with those that the run has saved. A move or `cp -a` keeps both, while a file that is overwritten in place keeps its inode. `nbody` saves them with its state.
A program's calls are not checked so, since a program may write one name twice, or change the file, and could then never be resumed. They [go by a mark](resumed-program-claims-another-runs-output.md).

**Test.** `test_a_resumed_command_claims_only_the_output_that_it_wrote` in tests/cluster/test_resumed_outputs.py.

**Cost.** The resume of a command that has named its output is refused after a `touch`, an edit, or a paused worker's late write. `nbody` goes on with another output, and the others must begin again. A finished `nbody` of an older version is not checked.

**Found by** an independent check of the operator's tools.

**Independent check.** The test fails without the fix. Finished runs of `nbody` with snapshots, `fof`, `match` and `knn`, over all four formats, were resumed, also those of the version before. With another time on the file each was refused, but for that version's `nbody`.
`nbody` then still went on to a later end. The loss of a disk, and a repair, did not hide another file. A `fof` that fails [may leave new groups beside an old output](failed-fof-leaves-new-groups-beside-an-old-output.md).
