"""A job whose only load is on the ledger, for tests of the launchers that keep it."""
import re

from harness import TEST_PROGRAMS, wait_until


class Probed:
    """A job of ledger_probe workers, which count upward in the ledger."""

    _OPTIONS, _PROGRAM = (), TEST_PROGRAMS / "ledger_probe"
    wrapper = ()  # Of the workers that are launched from now on.

    def __init__(self, hosts, folder):
        self.hosts, self._stop_file = hosts, folder / "stop"
        self.launchers, self._all_launchers = {}, []

    def launch(self, *which, among=None, options=(), failure_timeout_s=1, env=None):
        for host in which:
            self.launchers[host] = self.hosts.launch(
                host, "--failure-timeout", failure_timeout_s, *options, *self._OPTIONS, "--",
                *self.wrapper, self._PROGRAM, self._stop_file, among=among, env=env)
            self._all_launchers.append(self.launchers[host])

    def destroy(self, host):
        self.hosts.destroy(host)
        del self.launchers[host]

    def _counts(self, launchers):
        return [int(count) for each in launchers for count in re.findall(r"won (\d+) ", each.stdout)]

    def goes_on(self, *which):
        """Waits until each of these hosts has won a count above all so far."""
        highest = max(self._counts(self._all_launchers), default=0)
        for host in which or self.launchers:
            wait_until(lambda: max(self._counts([self.launchers[host]]), default=0) > highest,
                       f"host {host} to swap", timeout_s=90)

    def voters(self, seen_from):
        return self.hosts.voters(seen_from)

    def leader(self):
        def leads(host):
            return host in self.voters(host) and self.hosts.leads_etcd(host)
        return wait_until(lambda: [host for host in self.launchers if leads(host)], "a leader")[0]

    def wait_for_voters(self, among):
        """Until as many voters are up as these hosts allow, and there are no others."""
        def are_up():
            voters = self.voters(among[0])
            return len(voters) >= max(3, min(len(among), 5)) and voters <= set(among) and all(
                self.hosts.etcdctl(host, "get", "any") for host in voters)
        wait_until(are_up, f"the voters among {among}", timeout_s=90)

    def stop(self):
        """Every launcher must succeed, and no count may have been won twice."""
        self._stop_file.touch()
        for host, launcher in self.launchers.items():
            launcher.succeeds(60)
            assert self.hosts.pids(host) == []
        self._stop_file.unlink()
        counts = self._counts(self._all_launchers)
        assert len(counts) == len(set(counts))


class Committing(Probed):
    """A job of commit_probe workers, whose counts outlive the ledger."""

    _OPTIONS, _PROGRAM = ("--resume", "--cache", "8MiB"), TEST_PROGRAMS / "commit_probe"

    def stop(self):
        """Every launcher must succeed, and no phase may have had two outcomes."""
        self._stop_file.touch()
        for launcher in self.launchers.values():
            launcher.succeeds(90)
        tokens = {found for each in self._all_launchers
                  for found in re.findall(r"(\d+) token (\d+)\n", each.stdout)}
        assert len(tokens) == len(dict(tokens))
