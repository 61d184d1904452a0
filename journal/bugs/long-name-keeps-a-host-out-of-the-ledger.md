# A host whose name had more than 121 letters got no member of the ledger

**How it showed.** An independent check ran three hosts with names of 130 letters. The job ran, but each new member was removed again, since it did not answer.

**Found by** an independent check.

**Cause.** [A member's URL](another-port-strands-the-ledger.md) spelled its host in hexadecimal, and TLS takes no server name of more than 255 bytes.

**Fix.** `member_url` keeps digits and the letters a to y, and spells only the other bytes in hexadecimal.

**Test.** `EtcdLedger.AMembersUrlNamesItsHostAndFitsInTls` in tests/unit/ledger/backends/etcd_ledger_test.cc. The first case now has three voters.

**Cost.** None. A name can still be too long, if its length and twice the number of those other bytes come to more than 242.

**Independent check.** Three hosts got three voters, and the right answer in two jobs each, with names of 173 letters that had capitals and hyphens, with names of 75 times z, and with the names `a`, `az` and `z61`.
