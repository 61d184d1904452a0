# A policy without Ed25519 kept a job waiting

**How it showed.** The launcher could not reach even itself, and blamed the port or the secret.

**Cause.** Our certificates have Ed25519 keys, and OpenSSL applied the system's policy to them.

**Fix.** A process first shakes hands with itself in memory, and names the policy if that fails. We could have overridden the policy for our own connections, but it is the site's to decide.

**Test.** `test_a_policy_without_ed25519_is_named_at_once` in tests/cluster/test_strict_systems.py.

**Cost.** One more handshake in each process that uses TLS. Such a site still can't run a job on several hosts.

**Found by** an independent check.
