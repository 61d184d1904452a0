# The launchers' simulator reported two losses that broke no promise

**Found by** long runs of `simulate_launchers`. Both showed as "has committed epoch N after epoch N".

**Seed 90002065 at 5cf8f16e.** A store of nine hosts was stopped when a, e and i had recorded epoch 45, and the other six had only prepared it. While another store's job ran, five hosts were lost for good,
among them those three. The simulated operator then gave `--rebuild-ledger`, and the four that were left went on from 44. For the store at rest, those are five losses between two commits.
No disk that was left could tell whether 45 had been committed, and without that option the launchers would have waited.
The check now allows a rebuild to undo that one commit, if several hosts were lost and none of those left has recorded it.

**A later seed.** A root prepared epoch 70 on four hosts, and crashed. The next prepared it on three, in the same generation, since the simulator wrote a generation to the ledger only with its commit.
The opening took the two for one commit, and checked only the first one's quorum. A real view change is in the ledger before any member prepares, so that can't happen there.
The simulator now begins another generation after each loss. With nothing else changed, that seed's opening waits for the missing host.

**Cost.** None: only tests/sim/launchers has changed.
