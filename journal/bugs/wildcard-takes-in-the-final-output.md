# A wildcard that matched the command's own output stopped a replacement, and misled a resume

**How it showed.** After `nbody 'stars*.npy' -o stars_end.npy`, a resume with a later end said that the input had changed, and to start again. No input had been touched. A worker that was restarted after such an output had got its name failed its job in the same way.

**Cause.** Each worker that starts expands the wildcard. [Only snapshots](wildcard-takes-in-the-runs-own-snapshots.md) were kept out of it.

**Fix.** The phase that stamps the input saves a checksum of each name. If the stamp differs, a replay leaves out the new names, and compares again. Within a job that is [under way](moved-output-and-a-killed-worker-fail-the-job.md), it then goes on.
A resume can't tell an output from a new input that the user wants read. So it is still refused, but names the file, and goes on once that is moved away. That much was [mended later](resume-misses-a-replaced-output-of-a-loop.md). A refusal at the start would have stopped commands that work.

**Test.** `test_a_finished_output_does_not_stop_a_replacement` in tests/cluster/test_resumed_outputs.py.

**Cost.** Four bytes for each file in the saved phase. Beyond 65,536 files, and in a run that an older version began, no names are saved, and all is as before.

**Found by** an independent check of the clients' calls.

**Independent check.** The test fails without the fix. On three hosts, a crashed host rejoined after another file had come to match the wildcard.
