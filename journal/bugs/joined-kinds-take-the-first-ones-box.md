# Joined snapshots of different kinds took the first one's box

**How it showed.** PartType2 of a box of 100 was folded into another file's box of 1.

**Found by** an independent check of the latest fixes.

**Cause.** Headers were compared only among the files of one kind.

**Fix.** The kinds' headers go through the same `merge_header` as the files'.

**Test.** `test_kinds_of_different_files_must_agree_in_their_headers` in tests/cluster/test_pieces.py.

**Cost.** None.
