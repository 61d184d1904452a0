"""Outside services for the cases: Debian's kernel with its NFS server and client, under QEMU, and Debian's Slurm."""  # noqa: E501

import fcntl
import os
import pwd
import re
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

CHECKOUT = Path.cwd()
EPOCHARRAY = CHECKOUT / "build/bin/epocharray"
CACHE = Path(tempfile.gettempdir()) / f"epocharray-nfs-guest-{os.getuid()}"


def sh(command, **options):
    done = subprocess.run(command, shell=True, capture_output=True, text=True, **options)
    if done.returncode:
        raise RuntimeError(f"{command}: {done.stderr[-500:]}")
    return done.stdout


# ---- NFS. The guest has no network to the outside. Each of its hosts is a network namespace with an NFS mount of its  # noqa: E501
# own at /shared, over eth1, with the default options and its own caches. `on N COMMAND` runs a command on host N, and  # noqa: E501
# `job WORDS` runs `epocharray run ... WORDS` on all three, with their logs in /local/N.log.

MODULES = (
    "virtio_pci virtio_blk 9pnet_virtio 9p crc32c_generic ext4 nfsd nfsv3 nfsv4 veth bridge sch_tbf"
)
INIT = f"""#!/busybox sh
B=/busybox
$B mkdir -p /proc /sys /dev /usr /case /product /tmp /run /local /shared /export /var/lib/nfs/v4recovery /var/lib/nfs/sm /etc
$B mount -t proc none /proc; $B mount -t sysfs none /sys; $B mount -t devtmpfs none /dev
for module in {MODULES}; do $B modprobe $module; done
O=trans=virtio,version=9p2000.L,msize=512000
$B mount -t 9p -o $O,ro,cache=loose usr /usr; $B mount -t 9p -o $O,ro,cache=loose product /product; $B mount -t 9p -o $O case /case
$B mv /lib /oldlib
for folder in bin sbin lib lib64; do $B ln -s usr/$folder /$folder; done
$B cp -a /case/etc/* /etc
/bin/bash /case/guest.sh > /case/guest.log 2>&1
$B sync; $B poweroff -f
"""  # noqa: E501
GUEST = r"""
export PYTHONPATH=/product/python PYTHONDONTWRITEBYTECODE=1 OPENBLAS_NUM_THREADS=1 PATH=/product/bin:/nfs/sbin:/nfs/usr/sbin:/usr/sbin:/usr/bin HOME=/tmp
ln -s /proc/self/fd /dev/fd; ln -s /run /var/run; mkdir /dev/shm; mount -t tmpfs none /dev/shm; mount -t tmpfs -o mode=755 none /local
chmod 755 /; chmod 1777 /tmp; mount /dev/vda /export; ip link set lo up
ip link add switch up type bridge; ip link add storage up type bridge; ip address add 10.9.1.100/24 dev storage
touch /var/lib/nfs/etab; echo '/export 10.9.1.0/24(rw,sync,fsid=0,no_subtree_check,no_root_squash)' > /etc/exports
mount -t nfsd nfsd /proc/fs/nfsd
(export LD_LIBRARY_PATH=/nfs/usr/lib/x86_64-linux-gnu; exportfs -a; rpc.mountd -N 2 -N 3; rpc.nfsd -N 3 -G 10 8)
echo Y > /proc/fs/nfsd/v4_end_grace
(umask 077; od -An -N32 -tx8 /dev/urandom > /local/secret)
on() { nsenter -t ${holder[$1]} -m -n -u sh -c 'cd /shared && exec "$@"' - "${@:2}"; }
for n in 1 2 3; do
  unshare -m -n -u sleep 1000 & holder[$n]=$!
  until [ "$(cat /proc/$!/comm)" = sleep ]; do sleep 0.1; done
  ip link add name host$n master switch up type veth peer name eth0 netns $!
  ip link add name nfs$n master storage up type veth peer name eth1 netns $!
  on $n sh -c "ip address add 10.9.1.$n/24 dev eth1; ip link set eth1 up"
  on $n sh -c "hostname host$n; ip link set lo up; ip address add 10.9.0.$n/24 dev eth0; ip link set eth0 up; mount -t tmpfs none /dev/shm"
  if [ "$USES_NFS" = 1 ]; then on $n mount.nfs 10.9.1.100:/ /shared; else on $n mount --bind /export /shared; fi || exit
done
job() {
  local pids= n codes=
  for n in 1 2 3; do
    on $n epocharray run --hosts 10.9.0.1,10.9.0.2,10.9.0.3 --host 10.9.0.$n --dir /local/store-$n --secret-file /local/secret \
      --failure-timeout 60s --cache 64MiB --progress none "$@" > /local/$n.log 2>&1 & pids+=" $!"
  done
  for n in $pids; do wait $n; codes+=$?; done
  [ $codes = 000 ]
}
"""  # noqa: E501


def _guest_files():
    CACHE.mkdir(mode=0o700, exist_ok=True)
    if CACHE.stat().st_uid != os.getuid():
        raise RuntimeError(f"{CACHE} is another user's")
    with open(CACHE / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (CACHE / "initrd").exists() or (CACHE / "init").read_text() != INIT:
            kernel = re.search(
                r"Depends: (linux-image-\S+)", sh("apt-cache depends linux-image-amd64")
            )[1]
            (CACHE / "init").write_text(INIT)
            sh(
                f"""set -e; rm -rf work; mkdir -p work/root/nfs; cd work
                apt-get download {kernel} busybox-static nfs-kernel-server nfs-common libwrap0
                for each in linux* busybox*; do dpkg-deb -x $each all; done
                for each in nfs* libwrap*; do dpkg-deb -x $each root/nfs; done
                cp all/boot/vmlinuz* ../kernel; cp all/bin/busybox ../init root; chmod +x root/init
                (cd all; for each in fs/nfs* fs/lockd fs/9p fs/netfs fs/fscache fs/ext4 fs/jbd2 fs/mbcache.ko net/9p net/sunrpc \\
                    net/dns_resolver net/sched net/bridge net/802 net/llc drivers/virtio drivers/net/veth.ko drivers/block/virtio_blk.ko lib crypto; do
                    cp -a --parents lib/modules/*/kernel/$each ../root; done)
                root/busybox depmod -b root $(ls root/lib/modules)
                (cd root; find . | ./busybox cpio -o -H newc) > ../initrd; cd ..; rm -rf work""",  # noqa: E501
                cwd=CACHE,
            )
    return CACHE / "kernel", CACHE / "initrd"


def in_guest(script, folder, uses_nfs=True, limit_s=270):
    """Runs a bash script in the guest, which sees `folder` as /case. Returns what it has printed."""  # noqa: E501
    if not shutil.which("qemu-system-x86_64"):
        raise RuntimeError("qemu-system-x86 is not installed")
    kernel, initrd = _guest_files()
    folder = Path(folder).resolve()
    sh(
        "mkdir -p etc && cp -a /etc/ld.so.cache /etc/netconfig /etc/services /etc/protocols /etc/alternatives etc && "  # noqa: E501
        "echo root:x:0:0::/:/bin/sh > etc/passwd && echo 127.0.0.1 localhost > etc/hosts && "
        "rm -f disk && truncate -s 2G disk && mkfs.ext4 -q disk",
        cwd=folder,
    )
    (folder / "guest.sh").write_text(f"USES_NFS={int(uses_nfs)}\n{GUEST}\n{script}")

    def share(tag, path, more=""):
        return [
            "-virtfs",
            f"local,path={path},mount_tag={tag},security_model=none,multidevs=remap{more}",
        ]

    subprocess.run(
        [
            "qemu-system-x86_64",
            "-accel",
            "tcg,thread=multi",
            "-cpu",
            "max",
            "-smp",
            "4",
            "-m",
            "3G",
            "-nic",
            "none",
            "-display",
            "none",
            "-serial",
            f"file:{folder}/console.log",
            "-no-reboot",
            "-kernel",
            kernel,
            "-initrd",
            initrd,
            "-append",
            "console=ttyS0 quiet panic=-1 mitigations=off tsc=reliable clocksource=tsc",
            "-drive",
            f"file={folder}/disk,format=raw,if=virtio,cache=unsafe",
            *share("usr", "/usr", ",readonly=on"),
            *share("product", EPOCHARRAY.resolve().parent.parent, ",readonly=on"),
            *share("case", folder),
        ],
        check=True,
        timeout=limit_s,
        stdin=subprocess.DEVNULL,
    )
    (folder / "disk").unlink()
    return (folder / "guest.log").read_text(errors="replace")


# ---- Slurm, inside rig.main. Jobs run as the user nobody, in a home that all nodes share. Each node has its own /tmp.  # noqa: E501

USER = pwd.getpwnam("nobody")
AS_USER = ["setpriv", f"--reuid={USER.pw_uid}", f"--regid={USER.pw_gid}", "--clear-groups"]


def wait_for(condition, what, seconds=60):
    end = time.monotonic() + seconds
    while not (found := condition()):
        if time.monotonic() > end:
            raise RuntimeError(f"waited {seconds} s in vain for {what}")
        time.sleep(0.2)
    return found


class Slurm:
    def __init__(self, nodes, tmp_size="1g", more=""):
        import rig

        for tool in ("munged", "slurmctld", "slurmd", "sbatch"):
            if not shutil.which(tool):
                raise RuntimeError(f"{tool} is not installed")
        os.chmod(".", 0o755)
        self.hosts = rig.Cluster(nodes + 1).hosts
        self.names = ["controller"] + [f"node{number + 1}" for number in range(nodes)]
        self.home, self.folder = Path.cwd() / "home", Path.cwd() / "slurm"
        folder = self.folder
        sh(
            f"mkdir -p home slurm/munge && chown nobody home && cp {CHECKOUT}/examples/job.sbatch {EPOCHARRAY} home"  # noqa: E501
        )
        for name in self.names:
            sh(f"mkdir {self.tmp(name)} && mount -t tmpfs -o size={tmp_size} none {self.tmp(name)}")
        (folder / "slurm.conf").write_text(f"""ClusterName=case
SlurmctldHost=controller
SlurmUser=root
AuthInfo=socket={folder}/munge/socket
StateSaveLocation={folder}/state
SlurmctldPidFile={folder}/controller.pid
SlurmdSpoolDir={folder}/%n
SlurmdPidFile={folder}/%n.pid
ProctrackType=proctrack/linuxproc
MailProg=/bin/true
SlurmdTimeout=20
SchedulerParameters=sched_interval=1
SlurmdParameters=config_overrides
NodeName=node[1-{nodes}] CPUs=1
PartitionName=all Nodes=ALL Default=YES
{more}
""")
        (folder / "cgroup.conf").write_text("CgroupPlugin=cgroup/v1\n")
        (folder / "hosts").write_text(
            "127.0.0.1 localhost\n"
            + "".join(f"{host.address} {name}\n" for host, name in zip(self.hosts, self.names))
        )
        self.variables = {
            "SLURM_CONF": str(folder / "slurm.conf"),
            "USER": "nobody",
            "HOME": str(self.home),
            "PATH": f"{self.home}:/usr/sbin:/usr/bin",
        }
        sh(f"mungekey --create --keyfile {folder}/munge/key")
        self._daemon(
            0,
            "munged",
            "--foreground",
            "--force",
            f"--socket={folder}/munge/socket",
            *(f"--{file}-file={folder}/munge/{file}" for file in ("key", "pid", "seed")),
        )
        wait_for((folder / "munge/socket").exists, "munged")
        self._daemon(0, "slurmctld", "-D")
        for number in range(nodes):
            self._daemon(number + 1, "slurmd", "-D")
        wait_for(lambda: self.run("sinfo", "-h", "-o", "%t %D") == f"idle {nodes}", "Slurm's nodes")

    def with_python(self):
        """Lets the jobs import epocharray."""
        sh(f"cp -rL {CHECKOUT}/build/python/epocharray {self.folder}")
        self.variables |= {"PYTHONPATH": str(self.folder), "OPENBLAS_NUM_THREADS": "1"}
        return self

    def tmp(self, name):
        return self.folder / f"tmp-{name}"

    def run(self, *command, **variables):
        """Runs one of Slurm's commands as the user, and returns what it has printed."""
        return subprocess.run(
            [*self._on(0), *AS_USER, *map(str, command)],
            cwd=self.home,
            text=True,
            env=self.variables | variables,
            stdout=subprocess.PIPE,
        ).stdout.strip()

    def state(self, job):
        return self.run("squeue", "-h", "-t", "all", "-o", "%T", "-j", job)

    def log(self, allocation):
        return "".join(
            log.read_text() for log in sorted(self.home.glob(f"epocharray-{allocation}/*.log"))
        )

    def _on(self, number):
        host, name = self.hosts[number], self.names[number]
        return [
            "ip",
            "netns",
            "exec",
            host.name,
            "unshare",
            "--uts",
            "sh",
            "-c",
            f"hostname {name} && mount --bind {self.folder}/hosts /etc/hosts && mount --bind {self.tmp(name)} /tmp && "  # noqa: E501
            f'mount --bind {host.shm}/boot /proc/sys/kernel/random/boot_id && exec "$@"',
            "-",
        ]

    def _daemon(self, number, *command):
        with (self.folder / f"{command[0]}-{number}.log").open("w") as log:
            subprocess.Popen(
                [*self._on(number), *command],
                env=self.variables,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )


# ---- Ordinary users, inside rig.main. Each has a group of the same name, as on Debian, and there is a group `lab`.  # noqa: E501

ALICE, BOB, CAROL, LAB = 61001, 61002, 61003, 61000


def add_users():
    """Also puts a copy of the command where they can run it, and returns its path."""
    names = {"alice": ALICE, "bob": BOB, "carol": CAROL}
    Path("passwd").write_text(
        "root:x:0:0::/:/bin/sh\n" + "".join(f"{n}:x:{i}:{i}::/:/bin/sh\n" for n, i in names.items())
    )
    Path("group").write_text(
        f"root:x:0:\nlab:x:{LAB}:alice,bob\n" + "".join(f"{n}:x:{i}:\n" for n, i in names.items())
    )
    sh(
        f"chmod 755 . && mount --bind passwd /etc/passwd && mount --bind group /etc/group && cp {EPOCHARRAY} . && mkdir -m 1777 tmp"  # noqa: E501
    )
    os.environ["TMPDIR"] = str(Path("tmp").resolve())
    return str(Path("epocharray").resolve())


def as_user(user, group=None):
    return ["setpriv", f"--reuid={user}", f"--regid={group or user}", "--clear-groups"]


def allow(path, user, rights):
    """What `setfacl -m u:USER:RIGHTS PATH` does."""
    import struct

    mode, nobody = os.stat(path).st_mode, 0xFFFFFFFF
    entries = [
        (1, mode >> 6 & 7, nobody),
        (2, rights, user),
        (4, mode >> 3 & 7, nobody),
        (16, mode >> 3 & 7 | rights, nobody),
        (32, mode & 7, nobody),
    ]
    os.setxattr(
        path,
        "system.posix_acl_access",
        struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *each) for each in entries),
    )
