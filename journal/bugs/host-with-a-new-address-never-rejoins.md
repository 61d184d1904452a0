# A host that came back under its name with another address never rejoined

**How it showed.** A lost host came back with a new address, while packets for its old one were dropped. The other workers went on dialling the old
address, and the job stayed on two machines for good.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** `Dialer` forgot a name's addresses only when a dial failed with an error. A dial to a silent address is cancelled long before that. In
the same way, neither it nor `HttpClient` ever got past a silent first address of a name that has several.

**Fix.** Any end of a dial but success forgets the addresses. Both now connect through `connect_to_any`, which gives an address a head start of
250 ms, and then tries the next beside it.

**Test.** `NamesTest.AnAddressThatHasFallenSilentIsLookedUpAgain` and `NamesTest.ASilentOrRefusingAddressDoesNotHideTheNext` in `tcp_test`.

**Cost.** One more lookup after a dial that was given up.

**Independent check.** Workers and launchers got past two silent addresses for each name. The members of etcd, which dial for themselves, did not:
see [the later fix](silent-address-keeps-a-host-out-of-the-ledger.md).
