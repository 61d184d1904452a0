# Pieces whose headers each claim one file were read alone, unless they were numbered 0, 1, 2

**How it showed.** `import run.2.hdf5` took a third of the particles, and exited with 0, if the pieces' numbers had
gaps, began at 1 or had leading zeros. If a piece was missing, one name or a wildcard gave a short table too.

**Cause.** The other pieces were looked for by counting from 0. If those did not add up to `NumPart_Total`, the file was
taken for a cut-out.

**Fix.** A file that lacks particles stands for all files of its folder that differ from it only in the number, and have
its header. If there are such others, the files that are read must have the total. A piece that is left all alone still
can't be told from a cut-out.

**Test.** `test_pieces_that_each_claim_to_be_alone_are_found_however_they_are_numbered` in
tests/cluster/test_snapshots.py. `test_pieces_that_no_header_counts_are_found_by_their_total` now expects a refusal
where it allowed a short table.

**Cost.** Several cut-outs of one snapshot that have kept its totals, and are named `NAME.NUMBER.hdf5` in one folder,
are refused. The message says to name them otherwise.
