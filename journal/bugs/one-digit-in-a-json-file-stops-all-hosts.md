# One flipped digit in one host's `ledger.json` or `shape.json` kept all three hosts from starting

**How it showed.** After a reboot, one host had a flipped bit in a member's address, or in a machine's number. It waited for a host that did not
exist, or asked for more machines. The two sound hosts waited for it, and gave up. No message named the file.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Neither file had a checksum, so damage that left valid JSON was believed.

**Fix.** Both files have a key `checksum`. A damaged file is named in a warning, and counts as missing. The host then asks the others for the ledger,
and takes [its shape from its folders](grown-store-cannot-lose-its-shape-file.md). No operator is needed, unless that host had the ledger's only member.

**Test.** `a_damaged_file_is_named_and_its_host_goes_on` in tests/cluster/test_hosts.py. It replaces a test that expected the host to refuse.
`a_crashed_run_goes_on_whichever_host_has_a_flipped_digit` in tests/cluster/test_runs.py damages each host of a run that has crashed.

**Cost.** Format: one more key, which older versions ignore. A file that an older version wrote has none, and is believed until it is next written.

**Independent check.** `ledger.json` was cut short on some and on all of one to three hosts, which were rebooted and given `--new`. None made a new store. If most of the ledger's
members had a damaged file, the job asked for `--rebuild-ledger`, which lost nothing. A host with both files damaged did not vouch for the other's old disk.

The first script chose its victim by a file `progress`, which [is gone](cut-member-and-a-silent-host-block-a-start.md). It holds with each of the three hosts as the victim.
