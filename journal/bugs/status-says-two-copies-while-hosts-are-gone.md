# `status` said two copies while hosts were gone

**How it showed.** With two of four hosts stopped, `status` and `epocharray_copies` said 2 for as long as the job waited. A script that waits for 2 would
have taken the next host.

**Found by** trying the product as an operator would.

**Cause.** A worker kept the last generation's count until the next block report, and without a quorum of the ledger none came.

**Fix.** A count holds only while its generation does. Between generations, and while a member is silent or stopped or its host does not
answer, `copies` is 0 and `copies_known` is false.

**Test.** `status_claims_no_copies_while_the_job_waits_for_two_hosts` in tests/cluster/test_lost_records.py; `ClaimsNoCopyOnceAMemberIsOutOfReach` in
tests/unit/monitoring/monitoring_test.cc.

**Cost.** The metric dips to 0 in every recovery. A launcher's own figures still lag a silent host by up to the failure timeout.

**Independent check.** Its test on four hosts passed under load. With two of three hosts paused, `status --hosts` said 0 copies from its first call on. The metrics were not tried.
