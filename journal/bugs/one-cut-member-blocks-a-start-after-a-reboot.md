# After a power loss, one member that was cut off kept a ledger of five from starting

**How it showed.** Five hosts came back, one with etcd's ports closed. No worker started, although four members could reach each other.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Only a bare quorum of quarantined members starts, and the one that was cut off counted as one of them for ever.

**Fix.** After ten seconds one more member starts for each host that could have been silent and is not. It first learns what the disks of all listed hosts
record, as a lone voter does. The printed firewall command now also opens the ports for good.

**Test.** The faults `reboot_with_a_voter_cut_off` and `reboot_with_a_young_snapshot_and_a_voter_cut_off` of `simulate_launchers`.

**Cost.** None. Such a start takes ten seconds longer than a usual one. If a listed host is silent too, it still failed,
until [the members were ranked by their logs](cut-member-and-a-silent-host-block-a-start.md). That also made the wait for all disks needless.

**Independent check.** The first fix started that member without asking the other hosts. With a snapshot under 200 ms old, the simulator then committed
a saved epoch again. Hence the wait for all disks, and the assumption on snapshots is as it was. Each fault fails with its part of the fix taken out.
