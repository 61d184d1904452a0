# An added host with another TLS setting is told to suspect a firewall

**Found by** an independent check, and kept as a known bug.

**How it showed.** A job runs with TLS, and a host is added with `--no-tls`. It is kept out, as it should be, but its warning blames a firewall.

**Cause.** A joining worker probes the job's machines. With another TLS setting it gets no answer, and its warning named only a firewall.

**Fix.** The warning names both causes. It does not tell which one holds.

**Test.** `test_a_host_that_is_added_without_tls_is_told_of_that_option` in tests/cluster/test_added_hosts.py.

**Cost.** None.
