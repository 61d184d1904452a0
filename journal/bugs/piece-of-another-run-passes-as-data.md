# A piece of another run's snapshot passed as data

**How it showed.** One file of a snapshot was replaced by that of another run with the same header. `import` took the mix, although half of its `ParticleIDs` occurred twice.

**Cause.** Pieces were compared by their headers, and for being copies, but not by their ids.

**Fix.** One more phase sums up the ids: their count, least and greatest, and a digest. As many ids as numbers in their range must be each number once, which the digest checks: it adds `hash(id + 1) - hash(id)`, so the right sum is two hashes, and needs no second pass. Ids that are all even or all odd are judged in steps of 2.

Only a kind whose ids are not consecutive, alone or with the other kinds, has them shuffled with their files' numbers, and sorted. That finds any id that two files share. A first version compared samples of 64 ids of the dark matter. It missed a piece of which a hundredth was repeated half of the time, and refused sound gas with dense ids of which a few repeat.

Nothing is concluded from ids that are all the same, as zeros are, or that must wrap around in their type. At first one repeat within a file excused its whole kind, and so hid a foreign piece. Now split particles that keep their id in two files are refused too, since nothing tells them from that. The parts that have split off one of GIZMO's particles are left out.

**Test.** `test_a_piece_that_repeats_ids_is_refused` and the tests after it in tests/cluster/test_pieces.py.

**Cost.** A snapshot of several files has its ids read once more. With gaps they are read twice and stored briefly, in 16 bytes each: an import of 16 million particles on four threads took 2.7 s in place of 1.5 s (one run each, on a busy machine). A tiled box needs new ids, or another name for them. A run that 0.3 began goes on without these phases.
