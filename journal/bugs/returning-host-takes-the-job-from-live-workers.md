# A large first host that was brought back ended the live job

**How it showed.** The launcher of a host of 192 workers was killed, and run again at once. After 81 s it began a job of its own, and the two live
hosts ended with `another has begun`.

**Found by** the independent review of ac2ff59 that made the first list of bugs.

**Cause.** Workers look at the registrations in the order of their ranks, and the dead workers of a crashed host kept their places in that order. So
the live workers would have looked only after the returning host's start timeout.

**Fix.** A host that comes back to an unfinished run never finishes the view change: it leaves that to a worker of the job. And the workers of other
machines skip a machine on which a worker has crashed, as they did a silent one.

**Test.** `Runs.TheDeadWorkersOfALargeFirstHostDoNotHoldUpTheOthers` and `Runs.HostsThatComeBackBesidePausedOnesGoOnWithThem` in the simulator.

**Cost.** After a crash, the workers of two machines may read the registrations at the same time.

**Independent check.** The first of three hosts, of eight workers each, crashed three times, and came back at once with a start timeout of 1 s. The
job gave its answer on all three.
