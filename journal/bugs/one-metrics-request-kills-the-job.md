# One HTTP request to the --metrics port killed the launcher, and all its workers

**How it showed.** A chunked POST whose trailer had a field of 66,000 bytes ended the launcher with `std::length_error`.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Beast's limit on the header does not cover a trailer, and it throws at a field of over 65,533 bytes. The port caught only
`runtime_error`. A response could do the same to whoever had dialled a server without TLS.

**Fix.** A request may have 16 KiB in all, and the parser is never shown 64 KiB at once, in a request or a response. No exception of any type
from a connection gets past its port.

**Test.** `GuardedPortTest.AHugeFieldInATrailerEndsOnlyItsConnection` in `https_test`. `https_fuzzer` feeds both HTTP parsers and both sides of a
TLS handshake, and `datagram_fuzzer` the last parser that strangers reach.

**Cost.** None.

**Independent check.** No launcher ended under the flood of garbled requests that [handshake-flood-stalls-job](handshake-flood-stalls-job.md) describes.
