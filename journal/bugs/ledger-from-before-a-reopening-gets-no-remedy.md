# A ledger from before a reopening was refused without a remedy

**How it showed.** The `ledger` folder of a store on one host was put back to a backup from before a `--rebuild-ledger`. Every job ended with "has been reopened with a newer ledger
than this one", and did not say what to run. Nothing was lost.

**Cause.** The launcher knew only the messages about an older ledger of the same incarnation.

**Fix.** On one host it prints the command with `--rebuild-ledger` for this one too. On several hosts it does not, since the newer ledger may be in use elsewhere.

**Test.** `a_ledger_from_before_a_reopening_is_refused_with_the_remedy` in tests/cluster/test_store_files.py.

**Cost.** None.
