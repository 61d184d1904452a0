# A launcher exited if the site's etcd was away for its first 8 s

**Found by** an independent reading of the code.

**How it showed.** A job that started while its etcd was restarting failed at once, although a running job outlasts that.

**Cause.** The check for a wrong `--etcd` made two calls, and treated every error alike.

**Fix.** An etcd that does not answer is waited for until `--start-timeout`, with a warning. An unknown name, a refused certificate or an error from etcd still ends the launcher at once.

**Test.** The first two in tests/cluster/test_site_etcd_outage.py.

**Cost.** A wrong port gives a warning at first, and the error only after a minute.
