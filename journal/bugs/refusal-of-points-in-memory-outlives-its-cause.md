# A refused science call on points in memory can never be resumed

**How it showed.** After its own phases, a program calls `ea.nbody(job, bodies, snapshot_every=1, output="run.npy")`
with a NumPy array. It is refused: "could replace run_000001.npy ... move what is in the way". The
user removes that file and gives `--resume`, and is refused again for the file that is gone. So is
`ea.fof` for its file of groups. If the folder of an `output` was missing and has been made, the
resume fails with "the program is at phase 3 'drop _input', but the run that it continues saved
phase 3 'drop _input' after 1 that failed". The saved phases can't be used.

**Cause.** After a refusal the call saved a phase that dropped its copy of the points. To a resume, a phase after a refusal means that the program has caught it.

**Fix.** No phase follows a refusal, except at a prompt, which is never replayed.

**Test.** tests/python/test_refused_calls.py.

**Cost.** A program that catches the refusal keeps that copy in its store, until its next call on points in memory.

**Found by** an independent check of the clients.
