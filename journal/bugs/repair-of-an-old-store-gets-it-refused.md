# `verify --repair` on an old `--dir` got it refused beside its checkpoints

**How it showed.** A run had gone on in another `--dir`. After a repair of the first, a resume there was refused, where it would have restored the newer checkpoint.

**Cause.** The repair committed, so the store's history parted from that of the checkpoints.

**Fix.** Every job consults the [head](../heads.md), so the repair of an outdated store is refused, and changes nothing.

**Test.** `an_outdated_store_gives_nothing` in tests/cluster/test_heads.py.
