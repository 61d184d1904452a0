# Swapped names and one lost disk shut a store of three hosts

**Found by** an independent check of [the fix that caused it](hosts-with-swapped-names-open-at-an-old-commit.md).

**How it showed.** Three rebooted hosts had the same names in another order, and one had an empty disk. All answered, and the launchers asked for `--rebuild-ledger`.

**Cause.** The lost machine's name was now another's, so it counted as silent.

**Fix.** An empty host that closes the ring of swapped names stands for that machine. That trusts a name no more than for an empty host which has kept its own.

**Test.** `AnEmptyHostInARingOfSwappedNamesIsTheMissingMachine` in tests/unit/recovery/reopen/opening_test.cc.

**Cost.** None.
