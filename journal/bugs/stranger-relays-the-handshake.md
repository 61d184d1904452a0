# A user without the secret got into a job by relaying the handshake, and changed its answer

**How it showed.** Another user bound a dead worker's port, and passed the three greetings between a caller and a live worker. Both ends then
trusted that user, who answered a fetch with "this block is zeros". The job exited with 0 and a wrong sum.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A greeting said nothing of the connection that it was for, and without `--tls` nothing after the greetings was authenticated.

**Fix.** The second and third greetings are signed over both endpoints. The listener's alone would not do: a stranger can hold a caller until the
worker is back on that same port. Every frame has a tag for its head and one for its payload (`FrameSigner`): an AES-GMAC under a key of that
connection and direction, with the frame's position as the nonce. With `--tls` the endpoints and the payload's tag are left out, since whoever
passes TLS on can neither read nor change it.

**Test.** In `tcp_test`: `AStrangerCannotRelayAHandshakeToAnotherPort`, `NoFrameCanBePutIntoAProvenConnection`, `ADamagedRequestIsNeverServed`
(now for payloads too) and `AFrameIsGoodOnlyUnderItsKeyAndInItsPlace`.

**Cost.** Protocol version 8, and a header of 56 bytes in place of 28. Workers with a NAT between them now need `--tls`, and the error says so.
`bench/micro/transport` on loopback, on a busy AMD EPYC, as medians of three alternating runs, in CPU time for both ends of a call: a block of
64 KiB went from 55 to 114 µs (`--tls` took 177 before, and takes 188), and one connection from 18,800 to 11,900 blocks a second. A call of
64 bytes went from 6 to 13 µs of user time, beside 35 in the kernel. Poly1305 saved 15 µs a block, but OpenSSL lacks it in FIPS mode.

**Independent check.** Reading found no way to use a nonce twice, to reflect a frame, or to deliver a payload before its tag is checked. With `--tls`, a
relayed connection reaches a worker that refuses requests for another process. Jobs on three hosts, over IPv6 and with four or five addresses
for each name, gave the right answer through 8 to 10 killed workers each, and logged no frame or handshake as forged.
