"""A stranger on the switch who meddles with the datagrams of small reads, while other faults strike."""

import collections
import contextlib
import ctypes
import random
import socket
import struct
import threading
import time

from aimed_ledger import lose_every_member
from cluster import PORT, TIMEOUT, sh
from faults import FAULTS, aimed, kill_worker
from stranger import ALL_PROTOCOLS

SO_ATTACH_FILTER = 26
# Classic BPF: load the protocol's number from the IP header, and keep the packet if that is UDP.
ONLY_UDP = [(0x30, 0, 0, 9), (0x15, 0, 1, socket.IPPROTO_UDP), (0x06, 0, 0, 1 << 16), (0x06, 0, 0, 0)]
INTERCEPT = """table bridge stranger { chain forward {
    type filter hook forward priority 0; meta l4proto udp drop; }; }"""
Datagram = collections.namedtuple("Datagram", "source target data")


class Wire:
    """Sees each datagram that a host sends, and sends others in any host's name."""

    def __init__(self):
        self.tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ALL_PROTOCOLS))
        code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *op) for op in ONLY_UDP))
        self.tap.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER,
                            struct.pack("HP", len(ONLY_UDP), ctypes.addressof(code)))
        self.tap.settimeout(0.005)
        self.raw = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
        self.raw.setblocking(False)

    def receive(self):
        with contextlib.suppress(OSError):
            packet, (link, _, kind, *_) = self.tap.recvfrom(1 << 16)
            if (link != "switch" and kind != socket.PACKET_OUTGOING and packet[0] == 0x45
                    and packet[9] == socket.IPPROTO_UDP):
                ends = zip((packet[12:16], packet[16:20]), struct.unpack_from("!HH", packet, 20))
                return Datagram(*((socket.inet_ntoa(at), port) for at, port in ends), packet[28:])
        return None

    def send(self, source, target, data):
        header = struct.pack("!BB6xBB2x4s4sHHH2x", 0x45, 0, 64, socket.IPPROTO_UDP,
                             socket.inet_aton(source[0]), socket.inet_aton(target[0]),
                             source[1], target[1], 8 + len(data))
        with contextlib.suppress(OSError):
            self.raw.sendto(header + data, target)


@contextlib.contextmanager
def in_background(step):
    over = threading.Event()

    def repeat():
        while not over.is_set():
            step()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


@contextlib.contextmanager
def listening(cluster, attack, handle, intercept=False):
    """Calls `handle` for each datagram. If they are intercepted, only what it sends arrives."""
    wire, seen = Wire(), 0

    def step():
        nonlocal seen
        if datagram := wire.receive():
            seen += 1
            handle(wire, datagram)

    (cluster.folder / "small-reads").touch()
    if intercept:
        sh("nft -f -", INTERCEPT)
    with wire.tap, wire.raw, in_background(step):
        yield
    if intercept:
        sh("nft delete table bridge stranger")
    cluster.note("datagrams", attack=attack, seen=seen, due=not cluster.shape.tls)


def begin_a_new_job(cluster, *hosts):
    """It has the same secret, addresses and ports as the last."""
    for host in hosts:
        host.launcher.terminate()
    cluster.await_exits()
    cluster.run += "+"
    for host in hosts:
        host.launch("--start-over")


def strike_in_turn(cluster, *faults):
    for strike in faults:
        cluster.await_commits()
        cluster.note("fault", name=strike.__name__)
        strike(cluster, *cluster.random.sample(cluster.hosts, len(cluster.hosts)))
    cluster.await_commits()


@aimed
def replay_datagrams(cluster, *_):
    """Old ones arrive just before each new one: the latest on that link, and any to that worker
    that began alike, as they would if calls were numbered from the start again."""
    alike, latest = (collections.defaultdict(lambda: collections.deque(maxlen=2)) for _ in range(2))

    def handle(wire, new):
        for earlier in (alike[new.target, new.data[:8]], latest[new.source, new.target]):
            for old in earlier:
                wire.send(new.source, new.target, old)
            earlier.append(new.data)
        wire.send(*new)

    with listening(cluster, "replayed", handle, intercept=True):
        strike_in_turn(cluster, begin_a_new_job, begin_a_new_job, FAULTS["kill_worker_on_every_host"],
                       kill_worker, FAULTS["stop_and_resume"], FAULTS["blackout"], lose_every_member)


@aimed
def forge_datagrams(cluster, *_):
    """Before each arrive a copy with a wrong bit, one that is cut short, and one that ends as an
    earlier one did. It is also reflected to its sender, and shown to a third worker."""
    dice, earlier, workers = random.Random(0), {}, {}

    def handle(wire, new):
        source, target, data = new
        at, workers[source] = dice.randrange(len(data)), None
        flipped = data[:at] + bytes([data[at] ^ 1 << dice.randrange(8)]) + data[at + 1:]
        for forged in (flipped, data[:at], data[:at] + earlier.get(len(data), data)[at:]):
            wire.send(source, target, forged)
        wire.send(target, source, data)
        wire.send(source, dice.choice(list(workers)), data)
        wire.send(*new)
        earlier[len(data)] = data

    with listening(cluster, "forged", handle, intercept=True):
        strike_in_turn(cluster, kill_worker, FAULTS["pause_one_worker"], FAULTS["stutter"])


@aimed
def delay_datagrams(cluster, *_):
    """Some are lost, some come twice, and some only after syncs and recoveries."""
    dice, held = random.Random(0), []

    def handle(wire, new):
        if dice.random() < 0.03:
            held.append((time.monotonic() + dice.choice([0.01, 0.1, 1, 2 * TIMEOUT]), new))
        else:
            for _ in range(dice.choices([0, 1, 2], [1, 80, 19])[0]):
                wire.send(*new)
        held.sort()
        while held and held[0][0] < time.monotonic():
            wire.send(*held.pop(0)[1])

    with listening(cluster, "lost, doubled or delayed", handle, intercept=True):
        strike_in_turn(cluster, FAULTS["pause_amid_hits"], kill_worker, FAULTS["wipe"])


@aimed
def drop_datagrams(cluster, *_):
    with listening(cluster, "dropped", lambda *_: None, intercept=True):
        strike_in_turn(cluster, kill_worker)


def shows_a_block(data, pool):
    """Looks for some of the pool's first half, which can't be compressed."""
    return any(pool.find(data[at:at + 16], 0, len(pool) // 2) >= 0
               for at in range(0, min(len(data) - 15, 200), 24))


@aimed
def stranger_sends_datagrams_as_its_own(cluster, *_):
    """It must get no data back, even if it passes its answers on to the true callers. With --tls
    it must overhear none."""
    overheard, answers = [], []
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as own:
        own.bind(("", PORT + 3))
        own.setblocking(False)

        def handle(_, new):
            with contextlib.suppress(OSError):
                if new.target[0] in cluster.listed.split(","):
                    overheard.append(new.data)
                    own.sendto(new.data, new.target)
                answers.append(own.recv(1 << 16))
                own.sendto(answers[-1], new.source)

        with listening(cluster, "sent again by the stranger", handle):
            strike_in_turn(cluster, kill_worker)
    pool = (cluster.folder / "pool").read_bytes()
    for attack, datagrams in (("datagram", answers), ("listen", overheard * cluster.shape.tls)):
        shown = sum(shows_a_block(data, pool) for data in sorted(datagrams, key=len)[-100:])
        cluster.note("attack", attack=attack, got_in=shown > 0,
                     detail=f"{len(datagrams)} datagrams; of the longest 100, {shown} show a block")


@aimed
def stranger_floods_with_datagrams(cluster, *hosts):
    """Garbage and true requests, as fast as one thread can, while a recovery is due."""
    dice, flood = random.Random(0), Wire()
    targets = [(host.address, PORT + 3 + n) for host in hosts for n in range(cluster.shape.workers)]
    stock = collections.deque((Datagram(dice.choice(targets), dice.choice(targets),
                                        dice.randbytes(dice.randrange(1400))) for _ in range(500)), 999)

    def burst():
        for _ in range(100):
            flood.send(*dice.choice(stock))

    def collect(_, new):
        if dice.random() < 0.01:
            stock.append(new)

    flood.tap.close()
    with flood.raw, listening(cluster, "amid a flood", collect), in_background(burst):
        strike_in_turn(cluster, kill_worker)
