# A piece of another run's snapshot passed as data

**How it showed.** One file of a snapshot was replaced by that of another run with the same header. `import` took the mix, although half of its `ParticleIDs` occurred twice.

**Cause.** Pieces were compared by their headers, and for being copies, but not by their ids.

**Fix.** One more phase sums up the ids: their count, least and greatest, and a digest. More ids than numbers in their range prove a repeat. Just as many must be each number once, which the digest checks: it adds `hash(id + 1) - hash(id)`, so the right sum is two hashes, and needs no second pass. Ids that are all even or all odd are judged in steps of 2. A shuffle of all ids would find any repeat, but would cost a sort at every load.

For dark matter whose ids have gaps, each slice of a file also keeps the 64 ids with the least hashes, and one that two slices share is refused. By arithmetic, that misses a piece of which a tenth is repeated about once in 500 times, and one with a hundredth half of the time.

Nothing is concluded from ids that are seen to repeat within one file, as zeros do, that must wrap around in their type, or that GIZMO shares among the parts of a split particle.

**Test.** `test_a_piece_that_repeats_ids_is_refused` and the two after it in tests/cluster/test_pieces.py.

**Cost.** A snapshot of several files has its ids read once more. A tiled box needs new ids, or another name for them. A run that 0.3 began goes on without that phase.
