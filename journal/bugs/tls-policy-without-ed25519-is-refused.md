# A job on several hosts did not start under a TLS policy without Ed25519

**Cause.** The certificates that a job derives from its secret had Ed25519 keys, which policies for FIPS leave out.

**Fix.** They have ECDSA keys on P-256, derived the same way. ECDSA's signatures are random, so each process's certificate of the authority differs. Only its name and key matter, and no host sends it.
The key exchange falls back to P-256 where OpenSSL has no X25519. No OpenSSL in FIPS mode was tried.

**Test.** `test_a_job_runs_under_a_policy_without_ed25519` in tests/cluster/test_strict_systems.py.

**Cost.** Launchers of 0.3.0 and later ones take each other for strangers.
