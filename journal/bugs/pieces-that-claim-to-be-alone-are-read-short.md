# Pieces whose headers each claim one file were read alone, unless they were numbered 0, 1, 2

**How it showed.** `import run.2.hdf5` took a third of the particles, and exited with 0, if the pieces' numbers had
gaps, began at 1 or had leading zeros. If a piece was missing, one name or a wildcard gave a short table too.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The other pieces were looked for by counting from 0. If those did not add up to `NumPart_Total`, the file was
taken for a cut-out.

**Fix.** A file that lacks particles stands for all files of its folder that differ from it only in the number, and have
its header, if they add up to the total. Otherwise the particles of a file that is named `NAME.NUMBER` are refused.

**Test.** `test_pieces_that_each_claim_to_be_alone_are_found_however_they_are_numbered` in
tests/cluster/test_snapshots.py. `test_pieces_that_no_header_counts_are_found_by_their_total` now expects a refusal
where it allowed a short table.

**Cost.** A cut-out that has kept its snapshot's totals, and is named `NAME.NUMBER.hdf5`, is refused. The message says to
name it otherwise.

**Independent check.** The first fix joined files that did not add up. `cut.1.hdf5:Haloes` then silently took the haloes of
`cut.2.hdf5` too, which it had not before (`test_a_cut_out_does_not_stand_for_those_that_are_numbered_like_it`). And a piece
that was left all alone was still read as a cut-out. Both are mended.

A second check found that a whole snapshot named `snap.0.hdf5` is still read, and so is what `nbody` and `export` write from a cut-out under such a name. A cut-out named for a redshift, as `z0.5.hdf5`, must be renamed.
