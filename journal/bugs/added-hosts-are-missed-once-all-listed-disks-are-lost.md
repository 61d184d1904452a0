# One failure took all listed hosts, and a second store began

**How it showed.** A job had a list of one host, or of one rack, and added hosts elsewhere. The listed disks were lost. The same command then began the run again, while the added hosts were silent.

**Cause.** The rule of two listed hosts exempted such lists. Nor did it hold for the first generation of a new store, which may commit for ever.

**Fix.** The exemptions are gone. Such an added host waits, and prints the `--hosts` that would take it. The listed hosts' rack counts here even if the job does without racks.

**Test.** `a_list_of_one_host_takes_no_added_one` and `a_list_of_one_rack_takes_added_hosts_only_of_that_rack` in tests/cluster/test_added_hosts.py. `LIST_OF_ONE_HOST_IS_EXEMPT` and `LIST_OF_ONE_RACK_IS_EXEMPT` in tests/model/opening.pml.

**Cost.** A job on one host grows only by a restart with a longer list. If two listed hosts in two racks lose their disks together, that is [a limit](../openings-never-guess.md#limits).
