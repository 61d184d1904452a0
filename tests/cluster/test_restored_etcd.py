"""A site's etcd that is put back to a backup under a job."""
import shutil
import signal

from harness import wait_until
from probed import Committing
from test_rebuild_ledger import empty_etcd


def test_hosts_that_were_away_do_not_go_on_from_the_backup(make_hosts, folder):
    hosts = make_hosts(7)
    job, stayed, away = Committing(hosts, folder), [0, 1, 2], [3, 4, 5]

    def send(some, number):
        for host in some:
            hosts.signal(host, number)

    with empty_etcd(hosts, folder / "site") as site:
        job.launch(*range(6), among=range(6), options=site, failure_timeout_s=2)
        job.goes_on()
        (folder / "stop.hold").touch()
        wait_until(lambda: sum(each.stdout.count("holding")
                               for each in job.launchers.values()) > 12, "a long phase")
        send([6], signal.SIGSTOP)
        shutil.copytree(folder / "site", folder / "backup", ignore=shutil.ignore_patterns("*.tmp"))
        send(away, signal.SIGSTOP)
        send([6], signal.SIGCONT)
        (folder / "stop.hold").unlink()
        for _ in range(3):
            job.goes_on(*stayed)
        send(stayed, signal.SIGSTOP)

    with empty_etcd(hosts, folder / "backup"):
        send(away, signal.SIGCONT)
        wait_until(lambda: any("too few of the last commit's" in job.launchers[host].stderr
                               for host in away), "the hosts to refuse", timeout_s=60)
        send(stayed, signal.SIGCONT)
        job.goes_on()
        job.stop()
