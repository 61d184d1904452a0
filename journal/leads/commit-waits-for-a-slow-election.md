# A commit waited after a first loss, in the launchers' simulator

Of 20,000 seeds of `simulate_launchers --fault lose_machines_for_good`, one reported "a first loss has made a commit wait". The lost host had led etcd, and it took two elections to replace it.
The root then saw a status that was two terms old, and waited 1.3 s for the new controller.

That is no bug. The root can't tell two elections from two lost leaders, after which it must wait: the fault `lose_three_leaders` loses the ledger otherwise. No document promises that a commit never waits.
The simulator asked for both, so it now allows the wait after a second election, and only then. It still catches the planted bug `launcher-first-loss-makes-a-commit-wait`.
