# A policy without Ed25519 kept a job waiting

**How it showed.** The launcher could not reach even itself, and blamed the port or the secret.

**Cause.** Our certificates have Ed25519 keys, and OpenSSL applied the system's policy to them.

**Fix.** A process first shakes hands with itself in memory, and names the policy if that fails. We could have overridden the policy for our own connections, but it is the site's to decide.

**Test.** `test_a_policy_without_ecdsa_is_named_at_once` in tests/cluster/test_strict_systems.py.

**Cost.** One more handshake in each process that uses TLS. The keys [are on P-256 now](tls-policy-without-ed25519-is-refused.md).

**Found by** an independent check.
