# A repair filled a disk that was near its quota

**Found by** an independent check of the core.

**How it showed.** One of four hosts had a quota of 80 MiB, and the others 10 GiB. After the loss of a large one the job ended with `OutOfDisk`, and so did its resume.

**Cause.** `Layout` went by counts of extents alone, and so even preferred the small disk. Drains, refills and the share of an added host had the same mistake.

**Fix.** Each block report says how large the disk is, and how much of it is used. Every member counts that room down as it assigns copies, so all still compute one layout.
See [the design](../placement-by-room.md).

**Tests.** `test_repairs_go_to_the_hosts_that_have_room` in tests/cluster/test_unequal_quotas.py replaces the script, without its pauses.
`RepairsFit`, `DrainsFit` and `TheShareOfAnAddedMachineFits` are in tests/sim/directed/quotas_test.cc. Each failed before.

**Cost.** In the design.
