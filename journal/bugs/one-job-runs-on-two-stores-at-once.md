# One job ran on two stores at once

**How it showed.** Half of the listed hosts had one store in `--dir`, and half another. Each half ran the whole program, and all exited with 0. Lists
in different orders made several ledgers for a new job.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** A launcher refused only if most hosts belonged to other ledgers. And every host that was first in its own list made a ledger.

**Fix.** A launcher that hears of a second ledger asks all listed hosts. It goes on only if its ledger is in use on two hosts already, or if no other
is and it has more hosts than the others and the silent ones together. Empty hosts join by the same rule. The error lists each store's hosts. Of
several first hosts, only the one with the lowest name makes a ledger.

**Test.** `test_a_job_runs_on_neither_of_two_stores_that_have_as_many_hosts` and `test_hosts_that_each_list_themselves_first_make_one_store` in
`tests/cluster/test_other_stores.py`.

**Cost.** Availability: a job with a stray store on one host does not start while many listed hosts are silent. Two halves that hear nothing of each
other for the whole job can still each run.

**Independent check.** Hosts with stores of 3 + 2, 2 + 1, 2 + 2 beside an empty host, and 1 + 1 + 1 were started, each with its list in a random
order. The first two ran on the larger store alone, and the others on none.
