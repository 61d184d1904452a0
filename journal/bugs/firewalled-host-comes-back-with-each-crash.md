# A firewalled host came back with each crash of another

**Found by** an independent check of long histories of faults, on pretend hosts.

**How it showed.** One host's workers' ports were closed, and the job went on without it. Then another host lost a worker every 3 s, and nothing was committed for over 100 s.

**Cause.** The first host registered in every view change, although its probes failed. The next crash always came before anybody suspected it.

**Fix.** The first part of [the fix for cuts between racks](cut-between-two-racks-stalls-the-job.md). A joiner now probes during its back-off too, so that it never registers without a result.
A view change that has all members back does not wait for unfit joiners.

**A wrong guess.** [An earlier look](../leads/lossy-host-holds-the-job-up.md) took each return for bounded. That holds only if the other faults are a failure timeout apart.

**Test.** `AMachineWhoseProbesFailStaysOutWhenOthersCrash` and `AJobThatIsBlockedTriesAMachineWhoseProbesFail` in tests/sim/directed/membership_test.cc.

**Cost.** A job that needs such a host takes one more view change to admit it.
