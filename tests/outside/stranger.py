"""A stranger, who sits on the switch without the secret. Its attacks are faults like the others."""

import collections
import contextlib
import resource
import socket
import ssl
import struct
import subprocess
import time

from cluster import DESCRIPTORS, PORT, TIMEOUT, Host, sh
from faults import fault, kill_worker, with_etcd

ALL_PROTOCOLS, SYN = 3, 2


def open_ports(host):
    lines = sh(f"ip netns exec {host.name} ss -Hltn").splitlines()
    return sorted({(host.address, int(line.split()[3].rsplit(":")[-1])) for line in lines})


def exchange(target, data, tls=None):
    """Sends `data`, and returns whatever comes back soon."""
    answer = b""
    with contextlib.suppress(OSError), socket.create_connection(target, 0.3) as plain:
        with tls.wrap_socket(plain) if tls else plain as connection:
            connection.sendall(data)
            while len(answer) < 1 << 20 and (more := connection.recv(1 << 16)):
                answer += more
    return answer


def note_answer(cluster, attack, answer):
    """A greeting, a challenge or a refusal is short. Blocks, keys and a status are not."""
    leaked = len(answer) > 4000 or any(
        sign in answer for sign in (b'"generation"', b'"header"', b"etcd_"))
    cluster.note("attack", attack=attack, got_in=leaked, detail=repr(answer[:200]))


@fault
def stranger_sends_garbage(cluster, *hosts):
    for target in (target for host in hosts for target in open_ports(host)):
        for data in (cluster.random.randbytes(cluster.random.choice([7, 300, 100_000])),
                     b"\xff" * 4096, bytes(4096)):
            note_answer(cluster, "garbage", exchange(target, data))


@fault
def stranger_asks_politely(cluster, *hosts):
    """Asks for etcd's keys and the launchers' status: plainly, and with its own certificate."""
    pem = cluster.folder / "stranger.pem"
    sh(f"openssl req -x509 -newkey ed25519 -nodes -subj /CN=root -keyout - -out - > {pem}")
    anonymous, signed = (ssl._create_unverified_context(certfile=file) for file in (None, pem))
    body = '{"key": "AA==", "range_end": "AA=="}'
    requests = [f"POST /v3/kv/range HTTP/1.0\r\nContent-Length: {len(body)}\r\n\r\n{body}"]
    requests += [f"GET /{path} HTTP/1.0\r\n\r\n" for path in ("version", "metrics", "status")]
    for target in open_ports(with_etcd(hosts)):
        for tls in (None, anonymous, signed):
            for request in requests:
                note_answer(cluster, "request", exchange(target, request.encode(), tls))


@fault
def stranger_has_a_wrong_secret(cluster, *_):
    wrong = cluster.folder / "wrong"
    wrong.touch(0o600)
    wrong.write_text((cluster.folder / "secret").read_text()[:-1] + "x")
    status = subprocess.run([cluster.command, "status", "--hosts", cluster.listed, "--json",
                             "--secret-file", wrong], capture_output=True, timeout=60)
    cluster.note("attack", attack="status", got_in=b'"running"' in status.stdout,
                 detail=repr(status.stdout[:200]))
    host = Host(cluster, 99)
    host.boot()
    host.launch(program=cluster.client("stranger"), secret="wrong")
    time.sleep(3 * TIMEOUT)
    cluster.await_commits()
    host.power_off()
    host.image.unlink()
    cluster.note("attack", attack="join", got_in=False, detail="the record shows who joined")


def listen_in(host, seconds, provoke):
    """The TCP payloads on a host's link, and the openings of the connections made meanwhile."""
    payloads, openings = [], collections.defaultdict(bytes)
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as tap:
        tap.bind((host.name, ALL_PROTOCOLS))
        tap.settimeout(0.2)
        provoke()
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            with contextlib.suppress(TimeoutError):
                packet = tap.recv(4096)
                if packet[0] != 0x45 or packet[9] != socket.IPPROTO_TCP:
                    continue
                source, port, offset, flags = struct.unpack_from("!HH8xBB", packet, 20)
                key = (socket.inet_ntoa(packet[16:20]), port), packet[12:16], source
                payloads.append(packet[20 + offset // 16 * 4:])
                if flags == SYN or (key in openings and len(openings[key]) < 20_000):
                    openings[key] += payloads[-1]
    return payloads, [(key[0], data) for key, data in openings.items() if data]


@fault
def stranger_listens_and_replays(cluster, host, *_):
    payloads, openings = listen_in(host, 2 * TIMEOUT, provoke=lambda: kill_worker(cluster, host))
    pool = (cluster.folder / "pool").read_bytes()
    samples = [payload[-32:] for payload in payloads if len(payload) > 1400][-300:]
    plain = sum(pool.find(sample, 0, len(pool) // 2) >= 0 for sample in samples)
    secret = (cluster.folder / "secret").read_bytes()
    overheard = any(secret in payload for payload in payloads)
    cluster.note("attack", attack="listen", got_in=overheard or (cluster.shape.tls and plain > 0),
                 detail=f"{plain} of {len(samples)} packets in the clear; secret: {overheard}")
    for target, data in openings[:40]:
        for replayed in (data, data[:40] + cluster.random.randbytes(200)):
            note_answer(cluster, "replay", exchange(target, replayed))


def flood(cluster, hosts, ports):
    """Holds idle connections to each port in turn, while a recovery needs new ones."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    for port in ports:
        cluster.mark_logs(f"flooding port {port}")
        with contextlib.ExitStack() as held:
            for host in hosts * (DESCRIPTORS + 500):
                connection = held.enter_context(socket.socket())
                connection.setblocking(False)
                connection.connect_ex((host.address, port))
            time.sleep(TIMEOUT)
            kill_worker(cluster, hosts[0])
            cluster.await_commits()
        cluster.await_commits()
        cluster.note("attack", attack="flood", got_in=False, detail=port)


@fault
def stranger_floods(cluster, *hosts):
    ports = [PORT, *range(PORT + 3, PORT + 3 + cluster.shape.workers)]
    flood(cluster, hosts, ports)


@fault
def stranger_floods_etcd(cluster, *hosts):
    flood(cluster, hosts, [PORT + 1, PORT + 2])
