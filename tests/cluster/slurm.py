"""Debian's Slurm on pretend hosts. Host 0 is the controller, and the others are compute1, compute2, ..."""
import os
import pwd
import shutil
import subprocess
import time

from harness import EPOCHARRAY, wait_until

USER = pwd.getpwnam("nobody")
AS_USER = ["setpriv", f"--reuid={USER.pw_uid}", f"--regid={USER.pw_gid}", "--clear-groups"]

CONFIGURATION = """
ClusterName=test
SlurmctldHost=controller
SlurmUser=root
AuthInfo=socket={folder}/munge/socket
StateSaveLocation={folder}/controller
SlurmctldPidFile={folder}/controller.pid
SlurmdSpoolDir={folder}/%n
SlurmdPidFile={folder}/%n.pid
ProctrackType=proctrack/linuxproc
MailProg=/bin/true
SlurmdTimeout=10
SchedulerParameters=sched_interval=1
SlurmdParameters=config_overrides
NodeName=compute[1-{nodes}] CPUs=1
PartitionName=all Nodes=ALL Default=YES
"""


def available():
    return all(map(shutil.which, ["munged", "slurmctld", "slurmd", "sbatch"]))


def name_of(host):
    return f"compute{host}" if host else "controller"


class Slurm:
    """Jobs run as an ordinary user, in `home`, which all hosts share."""

    def __init__(self, hosts, folder):
        self.hosts, self.home, self._folder = hosts, folder / "home", folder / "slurm"
        self._daemons = []
        self._environment = {"SLURM_CONF": str(self._folder / "slurm.conf"), "USER": USER.pw_name,
                             "HOME": str(self.home), "PATH": f"{self.home}:{os.environ['PATH']}"}
        folder.chmod(0o755)
        (self._folder / "munge").mkdir(parents=True)
        self.scratch = folder / "scratch"  # Each host has its own `disk` here.
        for made in self.home, self.scratch, *map(self.disk, range(len(hosts.addresses))):
            made.mkdir()
            os.chown(made, USER.pw_uid, USER.pw_gid)
        shutil.copy(EPOCHARRAY, self.home)  # The build may lie where that user can't go.
        (libraries := self.home.parent / "lib").mkdir(exist_ok=True)
        shutil.copy(EPOCHARRAY.parent.parent / "lib/libepocharray_hook.so", libraries)

    def disk(self, host):
        return self._folder / f"disk-{host}"

    def start(self):
        nodes = len(self.hosts.addresses) - 1
        (self._folder / "slurm.conf").write_text(CONFIGURATION.format(folder=self._folder, nodes=nodes))
        # Nothing here uses cgroups, but slurmd won't start without a plugin for them.
        (self._folder / "cgroup.conf").write_text("CgroupPlugin=cgroup/v1\n")
        (self._folder / "hosts").write_text("127.0.0.1 localhost\n" + "".join(
            f"{address} {name_of(host)}\n" for host, address in enumerate(self.hosts.addresses)))
        munge = self._folder / "munge"
        subprocess.run(["mungekey", "--create", "--keyfile", munge / "key"], check=True)
        self._start_daemon(0, "munged", "--foreground", "--force", f"--socket={munge}/socket",
                           *(f"--{file}-file={munge}/{file}" for file in ("key", "pid", "seed")))
        wait_until((munge / "socket").exists, "munged")
        self._start_daemon(0, "slurmctld", "-D")
        for host in range(1, nodes + 1):
            self._start_daemon(host, "slurmd", "-D")
        wait_until(lambda: self.run("sinfo", "--noheader", "--format=%t %D") == f"idle {nodes}", "the nodes")

    def stop(self):
        self.hosts.crash(*range(len(self.hosts.addresses)))
        for daemon in self._daemons:
            daemon.wait()
        for log in *self._folder.glob("*.log"), *self.home.glob("*.out"), *self.home.glob("*/*.log"):
            print(f"--- {log.name}\n{log.read_text()[-3000:]}")

    def run(self, *command, **variables):
        """One of Slurm's commands, as the user. Returns what it printed."""
        return subprocess.run([*self._on(0), *AS_USER, *map(str, command)], cwd=self.home, text=True,
                              env=self._environment | variables, stdout=subprocess.PIPE).stdout.strip()

    def output(self, job):
        return "".join(log.read_text() for log in self.home.glob(f"epocharray-{job}/*.log"))

    def drain(self, hosts):
        """No further job starts on them."""
        subprocess.run([*self._on(0), "scontrol", "update", "State=DRAIN", "Reason=test",
                        f"NodeName={','.join(map(name_of, hosts))}"],
                       env=self._environment, check=True)

    def state(self, job):
        return self.run("squeue", "--noheader", "--states=all", "--format=%T", "--job", job)

    def start_again(self, job):
        """Spares a requeued job its wait of two minutes. Nodes refuse to start a job within the
        second in which they have revoked its credential."""
        time.sleep(2)
        self.run("scontrol", "update", f"JobId={job}", "StartTime=now")

    def wait_for_end(self, job):
        """Returns the job's last state."""
        def ended():
            state = self.state(job)
            return state if state not in ("", "PENDING", "RUNNING", "COMPLETING") else None
        return wait_until(ended, f"job {job} to end", timeout_s=300)

    def _on(self, host):
        """With that host's name and disk, and an /etc/hosts that knows the others."""
        return [*self.hosts.wrapper(host), "unshare", "--uts", "--mount", "sh", "-c",
                f'hostname {name_of(host)} && mount --bind {self._folder}/hosts /etc/hosts && '
                f'mount --bind {self.disk(host)} {self.scratch} && exec "$@"', "-"]

    def _start_daemon(self, host, *command):
        with (self._folder / f"{command[0]}-{host}.log").open("w") as log:
            self._daemons.append(subprocess.Popen([*self._on(host), *command], env=self._environment,
                                                  stdin=subprocess.DEVNULL, stdout=log, stderr=log))
