# One TLS handshake that never ended froze a host's event loop, and two froze the job

**How it showed.** A stranger offered early data to etcd's ports on two hosts, and then sent empty records without end: no commit for 35 s. A user
who had taken a dead launcher's ports did the same to all who dialled there, with HelloRequest messages. Frozen launchers ignored SIGTERM.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** OpenSSL skips such records within one call, for as long as it can read any. That call was made on the loop, so no timeout could fire.

**Fix.** A handshake may read only so much, at either end: 8 KiB and the limit on certificates. That limit is 1 KiB between holders of the secret,
and OpenSSL's 100 KiB for a site's etcd. `Socket::read_some` now always gives the loop a turn, so an endless HTTP message can't hold it either.

**Test.** `ACallersEndlessHandshakeIsCutShort` and `AListenersEndlessHandshakeIsCutShort` in `https_test`.

**Cost.** One more turn of the loop for each read from etcd or a launcher.

**Independent check.** All four TCP ports of two hosts got endless hellos, empty records, warnings and changes of cipher for 20 s. The job kept
committing, and SIGTERM ended a launcher at once.
