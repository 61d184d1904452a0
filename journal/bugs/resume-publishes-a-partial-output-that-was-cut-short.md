# A resume named a partial output that had been cut short

**Found by** an independent check of the outputs at 0.2.0.

**How it showed.** `knn` was stopped while it wrote, and its partial file was cut short, as by a copy that breaks off. `--resume` exited with 0.
A third to a half of the rows were zeros.

**Cause.** The run saved a checksum of all that it wrote, but compared it only with a file that had its name already.

**Fix.** Every output is read back before its rename, by all workers, in the phase "check the output". A wrong file is refused. `nbody` writes
it again, if the job was resumed. A stop may also fall between that phase and the rename. So a worker that has only replayed the check does not rename,
and asks for another check. A run that 0.2.0 began replays without the phase, and gets its check in that same way.

**Options that were dropped.** Summing the bytes in the resume's copy costs no reading, but misses a stop after the copy, and a file system that
spoils a file in a running job. `check_after_replay` has no barrier, so one worker could rename while another finds the damage. A check in several phases
would trust the half that it read before a stop.

**Tests.** The three with `harmed` in their names, in tests/cluster/test_whole_outputs.py.

**Cost.** One more commit for each output, and one reading of it from the disk.

**What remains.** An output that 0.1.0 began has no checksum. Except in `nbody`, the rows can't be written again, since the pass has freed its input.
