# A program that changed its folder could not open a relative `--etcd-ca`

**How it showed.** It failed with `'ca.pem' is not a readable certificate`. So it was with `--etcd-cert` and `--etcd-key`.

**Cause.** The workers open these files, and got their paths as they were typed.

**Fix.** The launcher makes the paths absolute.

**Test.** `test_a_program_that_changes_its_folder_finds_the_certificates_of_the_sites_etcd` in `tests/cluster/test_hosts.py`.

**Cost.** None.

**Found by** an independent check of the operator's tools.

**Independent check.** Its test fails without it. The change was read, and nothing else was tried.
