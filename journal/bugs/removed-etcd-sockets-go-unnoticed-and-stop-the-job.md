# A member of etcd whose sockets were removed passed for healthy, and the next fault ended the job

**How it showed.** A cleaner of old files removed `*.socket:0` in one host's folder. Nothing was logged. A pause of 8 s on another host then stopped all commits for good. No data was lost.

**Found by** an independent check of the core.

**Cause.** The member lived on through the connections that it had, but no new one could reach it. The launcher watched only its key file.

**Fix.** The launcher also watches the sockets and the certificate. If one is gone, it restarts the member, which makes them again.

**Test.** `test_a_member_whose_socket_was_removed_still_counts_when_another_is_lost` in `tests/cluster/test_etcd_members.py`.

**Cost.** That member is away for a second or two, about two seconds after the removal.

**Independent check.** The test's case of the peer socket fails without the fix. On three hosts the job went on after the removal of the leader's client socket, of `cert.pem`, of all sockets on all hosts at once, and of one socket several times in a row, each followed by the loss of a host. So it did with a host lost beforehand. `trusted-ca.pem` is not watched, and the job survived the leader's loss without it.
