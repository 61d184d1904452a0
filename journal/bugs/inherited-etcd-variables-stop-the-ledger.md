# An inherited `ETCD_NAME` kept the ledger from starting

**How it showed.** With `ETCD_NAME` or `ETCD_DATA_DIR` in the launcher's environment, a job on several hosts never
got a ledger, and no message said why.

**Found by** one of the later checks and readings of the fixed code. Which one was not recorded.

**Cause.** etcd reads each of its options from a variable too, and exits if a flag shadows one. Other variables,
such as `ETCD_WAL_DIR`, would have changed the member silently.

**Fix.** The launcher passes none of its `ETCD_` variables to etcd, except `ETCD_UNSUPPORTED_ARCH`. Workers still
get them all.

**Test.** `tests/cluster/test_etcd_members.py`: `test_variables_that_are_meant_for_another_etcd_do_no_harm`.

**Cost.** The launchers' etcd can't be tuned through variables.

**Independent check.** Three hosts ran with `ETCD_CONFIG_FILE`, `ETCD_WAL_DIR`, `ETCD_FORCE_NEW_CLUSTER`, and six variables that named a dead proxy.
The job gave its answer.
