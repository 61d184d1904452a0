# Blocks crossed the network in the clear

**How it showed.** A capture between the hosts of the README's command had every block's bytes.

**Cause.** `--tls` was off by default.

**Fix.** It is on for a job on several hosts, also with a list of one, to which others may be added. `--no-tls` turns it off.

**Cost.** By [the earlier measurement](../transport.md), 188 us of CPU for a block in place of 114, 6.1 ms for a new connection, and no datagrams. A worker keeps 512 connections open, and not 2,048. The main job has not been timed with it.

**Test.** `test_blocks_cross_the_network_in_the_clear_only_if_it_is_trusted` in tests/cluster/test_other_users.py.

**Found by** an independent check of the default settings.
