"""A job in which a member of etcd is given the database that it had after the first steps."""
import time

from lab import STEPS, answer, last_step, wait_all, wait_until
from test_etcd_members import roll_back_the_database

COUNT = 80
COMMAND = ["--cache", "32MiB", "--failure-timeout", 3, "--unavailable-timeout", 30, *STEPS, COUNT, 1, 0.2]


class OldDatabase:
    def __init__(self, lab, host_count):
        self.hosts = lab.hosts(host_count)
        self._job = self.hosts.launch_all(*COMMAND)
        self.wait_for_steps(2)
        files = {host: self.hosts.member_folder(host) / "member/snap/db" for host in self._job}
        self._old = {host: file.read_bytes() for host, file in files.items() if file.exists()}

    def wait_for_steps(self, count):
        goal = last_step(*self._job.values()) + count
        wait_until(lambda: last_step(*self._job.values()) >= goal, f"step {goal}", 90)
        time.sleep(0.5)  # etcd writes its database every 100 ms.

    def damage(self, host):
        roll_back_the_database(self, host, self._old[host])

    def resume(self, *hosts):
        return {host: self.hosts.launch(host, "--resume", *COMMAND) for host in hosts}

    def verdict(self, job):
        codes = wait_all(job, 150)
        if not any(codes):
            return None if answer(*job.values()) == (COUNT, COUNT) else f"the answer is {answer(*job.values())}"
        assert any("--rebuild-ledger" in launcher.stderr for launcher in job.values())
        rebuilt = self.hosts.launch_all("--rebuild-ledger", "--resume", *COMMAND)
        wait_all(rebuilt, 150)
        return f"the hosts end with {codes}. After a rebuild the answer is {answer(*rebuilt.values())} of {COUNT}"
