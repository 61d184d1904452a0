# A cut between two hosts passed for a sick link

**Found by** the simulator.

**How it showed.** On three machines, the path between two was cut. One of them, picked by chance, was taken out as sick, though its link to the third was fast.

**Cause.** The worse of two transfers counts, and one that never ends counted as merely slow.

**Fix.** If one witness reaches the suspect quickly and the other not at all, the exam finds nothing. The rules for partial cuts then choose a side.

**Test.** `ACutOfOnePathIsNoSickness` in tests/unit/cluster/health/judge_test.cc. Of the seven seeds, four still showed it: 91007246, 91036725, 91049944 and 91057799.

**Cost.** None.
