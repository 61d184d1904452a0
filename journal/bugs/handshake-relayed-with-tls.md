# With `--tls`, a stranger could pass a handshake on to another worker

**How it showed.** By reading the fix of the relayed handshake, and then in a test. A user who held a dead worker's port passed a
caller's greetings to a live worker, and both ends accepted them. The stranger could read and change nothing, and the live worker
refused requests that were meant for another. But the caller blamed the wrong thing.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** With TLS the proof named no endpoint at all, so that workers could be behind a NAT.

**Fix.** With TLS it names the listener's address, as the ledger lists it. A NAT does not change that.

**Test.** `WiretapTest.AHandshakeIsNotPassedOnToAnotherWorker` in `tcp_test`.

**Cost.** One more HMAC at each end of a new connection. It is part of protocol version 8.

**Independent check.** Jobs with `--tls` ran with hosts named by short, full and upper-case names, by IPv6 addresses in several spellings and a mapped IPv4 one, and alone as `localhost`,
`::1` and `0.0.0.0`. No handshake was refused. A NAT was not tried.
