# After a reboot, two of three hosts waited for the third's workers

**How it showed.** Three hosts were rebooted, and one came back with its workers' port closed. All three opened the store, but the other two committed nothing in 100 s. Version 0.1.0 goes on.

**Found by** an independent check of the opening ([opening-check.md](../opening-check.md)).

**Cause.** An opening counts as a commit of its witnesses. Two of three are a quorum only if they are marked, and after a reboot a host was marked only once its workers had run.

**Fix.** In a view change, the mark has only to show that a host has forgotten no promise to a later opening. A launcher that made this opening's promise itself, and has run ever since, shows that too.
The next opening still counts only the real mark. This rule is in the launchers' simulator, and not in the model.

**Test.** `after_a_reboot_two_hosts_go_on` in tests/cluster/test_opening.py.
