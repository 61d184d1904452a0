# A failed start under new names kept the store shut

**Found by** an independent check of openings.

**How it showed.** The hosts were started once under their long names, with a mistyped program. Every later start under other names waited for the long ones.

**Cause.** A promise named its witnesses by their hosts' names. Only a worker writes a new name to the disk, and none had joined.

**Fix.** Each host's folder has a random id in its `ledger.json`. A promise has its witnesses' ids, and an opening finds them by those. It falls back on the name for a promise of 0.2.0, or if no offer has the id.

**Other ways.** Each host could keep only its own name of that start. But an interrupted opening names hosts that have promised nothing, and those would stay unknown.

**Test.** `a_start_under_other_names_whose_program_never_joins_changes_nothing` in tests/cluster/test_other_stores.py, `APromiseNamesItsWitnessesByTheirFolders`, and `NorAmongDrainsRenamingsAndLostRacks` in the launchers' simulator.

**Cost.** `ledger.json` has more fields, which 0.2.0 ignores.
