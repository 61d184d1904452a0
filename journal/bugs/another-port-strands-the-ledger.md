# A store on three hosts or more did not start with another `--port`

**How it showed.** The second job on a store had `--port 15000`. All hosts were sound, but the launchers ended with "there is no ledger to use", and offered `--rebuild-ledger`.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** etcd keeps its members' URLs in its own data, so they went on dialling the old port.

**Fix.** A member's URL has no port any more, and only spells out its host (`member_url`). etcd dials it through a web proxy on a Unix socket in its own folder. The launcher serves that,
finds the host, and connects to the present job's port. TLS still runs from etcd to the other host's launcher.

**Test.** `test_a_store_goes_on_with_another_port` and `test_a_member_that_an_older_version_listed_by_its_address_is_listed_anew` in tests/cluster/test_etcd_members.py.
By hand, a store of ac2ff59 ran a job on its old port, and then one on another.

**Cost.** Raft's messages pass through one more thread. A store of an older version must run once on its old port, when the controller renews its URLs. After that the older version can't run its ledger.
The way out rests on how etcd's transport treats `unixs://` and `HTTPS_PROXY`, which was run only with etcd 3.4.23.

**Independent check.** Stores of ac2ff59 on two, three and five hosts went on, and then took another port. Stores that had crashed while members were being added went on too. Inherited proxy variables did no harm.
Another user could not open the tunnel's socket, and garbage on it ended only that connection. Two things broke, and are mended: [a refused store](refused-store-is-lost-to-the-older-version.md) and [long names](long-name-keeps-a-host-out-of-the-ledger.md).
