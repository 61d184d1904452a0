# One writer filled a disk that was near its quota

**Found by** an independent check of the core.

**How it showed.** Rank 0 wrote 200 MiB on three hosts, with quotas of 10 GiB, 10 GiB and 64 MiB. The job ended with `OutOfDisk`.

**Cause.** A writer above its share drew two other workers, and took the better. Both draws could be the full one.
Besides, the news of a filling disk takes a second, so a fast writer overran it, and a disk at nine tenths had no room to rewrite what it held.

**Fix.** The `Placer` asks `Room`, which knows each disk's size, and looks beyond its candidates if all of them are crowded. See [the design](../placement-by-room.md).

**Tests.** `test_writes_go_to_the_hosts_that_have_room` in tests/cluster/test_unequal_quotas.py replaces the script. It leaves out the script's pause for the news,
and adds cases that fill the array in one phase, and then rewrite it. All three failed before. So did `UnequalQuotas.WritesFit` in tests/sim/directed/quotas_test.cc.

**Cost.** In the design.
