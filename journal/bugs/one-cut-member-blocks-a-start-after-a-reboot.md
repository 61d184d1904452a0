# After a power loss, one member that was cut off kept a ledger of five from starting

**How it showed.** Five hosts came back, one with etcd's ports closed. No worker started, although four members could reach each other.

**Cause.** Only a bare quorum of quarantined members starts, and the one that was cut off counted as one of them for ever.

**Fix.** After ten seconds one more member starts for each host that could have been silent and is not. That is as safe as a silent host, whose member
may be running too. The printed firewall command now also opens the ports for good.

**Test.** The fault `reboot_with_a_voter_cut_off` of `simulate_launchers`.

**Cost.** None. Such a start takes ten seconds longer than a usual one.
