# One old disk or database made the other hosts erase their sound members

**How it showed.** A host was restored to a time when it had the ledger's only member, or its database had lost revisions. The others read its old
list of members, and erased their own. Only `--rebuild-ledger` went on.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A lone voter started without anybody's answer. And a launcher erased its member on the word of a status that was older than its own
`ledger.json`.

**Fix.** A lone voter that may be old first hears from every listed host, and so learns of the newer members. If those have a quorum without it, it is
replaced, since it would elect itself. A host with a member ignores a status
whose revision is below that of its own list.

**Test.** The fault `start_on_two_hosts_grow_and_restore_the_first` of `simulate_launchers`.

**Cost.** As in old-disk-of-two-hosts-undoes-saved-epochs.md.

**Independent check.** 600 new seeds of `simulate_launchers --fault restore_an_old_disk`, some of which begin with this bug's fault, found nothing.
Nor did a real job in which one of two hosts came back with an old disk.
