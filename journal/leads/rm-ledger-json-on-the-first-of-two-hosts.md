# On the first of two hosts, the printed `rm ledger.json` did not lead to a start

That advice is no longer printed: [a damaged file counts as missing](../bugs/one-digit-in-a-json-file-stops-all-hosts.md). The first of two hosts runs the
ledger's only member, and without the file it can't know that this member is the store's. Both launchers then print the command with `--rebuild-ledger`.
`the_first_of_two_hosts_has_a_damaged_ledger_json` in tests/cluster/test_rebuild_ledger.py runs that command, and finds the data.
