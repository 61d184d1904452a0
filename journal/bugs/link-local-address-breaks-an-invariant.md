# A link-local address in `--hosts` ended the launcher with "broken invariant"

**How it showed.** With `--hosts fe80::1%eth0,...` every launcher aborted at its start.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** The address goes into the certificate of the host's member of the ledger, which has no place for an interface.

**Fix.** It is refused, with what to give instead.

**Test.** `Credentials.ALinkLocalAddressIsRefused` in `https_test`.

**Cost.** None.

**Independent check.** Nothing that worked is refused. At ac2ff59 a launcher with such an address aborted whether it was alone, one of three, or the last of six hosts. Each now gets the error.
Link-local addresses without an interface fail in both versions.
