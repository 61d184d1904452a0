# A GADGET-4 catalogue was refused if one file had no haloes

**How it showed.** `pairs` said that the file has no `Group`.

**Found by** an independent check of the inputs.

**Cause.** Only AREPO's empty group was allowed for. GADGET-4 writes none.

**Fix.** A group may be missing where the header counts 0 of its rows in that file.

**Test.** `test_a_piece_of_a_catalogue_may_lack_a_group_only_if_it_has_no_haloes` in tests/cluster/test_pieces.py.

**Cost.** None.
