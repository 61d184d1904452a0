# On mixed processors, `nbody` was not repeatable bit for bit

**How it showed.** One of three hosts had narrower vectors. After its loss, and even in a second run without a fault, all 60,000 bodies ended elsewhere, by up to 2e-6.

**Found by** an independent check of the defaults of 0.2.0.

**Cause.** Each worker chose its kernels by itself, each width rounds differently, and work moves between workers.

**Fix.** The phase that plans a load also takes the least width of the workers. That reduction is saved, so a replacement, or a resume without the narrow host, keeps to it too.
A narrower host that comes later is not refused, as first suggested: a run must be able to go on anywhere, and its forces stay within `--accuracy`.

**Test.** `test_mixed_processors_round_like_the_oldest` in tests/cluster/test_nbody.py.

**Cost.** A mixed cluster computes at the width of its oldest host. An equal one pays one more value in an existing reduction.

**Left.** AVX2's `rsqrtps` is not the same on Intel and AMD. One machine can't show that, so it is only a known issue.
