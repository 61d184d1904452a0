# A piece of another run passed for one of a snapshot

**How it showed.** A piece with another seed or particle mass, and the same box and time, was read with the others.

**Found by** reading the code.

**Cause.** Pieces were compared only in what we use of their headers.

**Fix.** Pieces must also agree in every attribute of `Parameters`, `Config` and `RuntimePars` that both have, in the run's name, and in the totals and masses that are not 0.
If all of that agrees too, nothing in the files says that they don't belong together, and they still pass. Repeated `ParticleIDs` would not prove it, since tiled boxes have those.

**Test.** `test_a_piece_of_another_run_is_refused` in tests/cluster/test_pieces.py.

**Cost.** Each worker reads those attributes of every piece once. The time was not measured.
