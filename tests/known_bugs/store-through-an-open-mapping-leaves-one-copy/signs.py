#!/usr/bin/python3
"""signs.py FOLDER: what the kernel tells a worker about a mapping of its file. It needs Linux 6.5."""
import ctypes
import fcntl
import mmap
import os
import struct
import subprocess
import sys
import time

PATH = os.path.join(sys.argv[1], "signs")
MIB = 1 << 20
STORED_AT = 33 * MIB
SYS_CACHESTAT = 451


def write_directly(file, offset, size):
    with mmap.mmap(-1, size) as aligned:
        os.pwrite(file, aligned, offset)


def new_file():
    file = os.open(PATH, os.O_RDWR | os.O_CREAT | os.O_TRUNC | os.O_DIRECT)
    write_directly(file, 0, 64 * MIB)
    return file


def traces(file, offset=0, size=0):
    """The pages that are cached, or have been evicted."""
    counts = ctypes.create_string_buffer(40)
    assert ctypes.CDLL(None).syscall(SYS_CACHESTAT, file, struct.pack("QQ", offset, size), counts, 0) == 0
    cached, _, _, evicted, _ = struct.unpack("5Q", counts.raw)
    return cached + evicted


def drop_pages(file):
    os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)


def gets_lease(file, kind):
    try:
        fcntl.fcntl(file, fcntl.F_SETLEASE, kind)
    except BlockingIOError:
        return False
    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    return True


def store_through_a_mapping(then):
    own = new_file()
    with open(PATH, "r+b") as other, mmap.mmap(other.fileno(), 0) as mapping:
        mapping.find(b"what to replace")
        mapping[STORED_AT] = 1
        mapping.flush()
        if then == "the worker writes another block":
            write_directly(own, STORED_AT + 65536, 65536)
        elif then != "nothing":
            mapping.close()
        if then == "the writer unmaps and drops its pages":
            drop_pages(other.fileno())
        page = traces(own, STORED_AT, mmap.PAGESIZE)
        drop_pages(own)
        print(f"a store, then {then}: traces at that page {page}, in the file after a drop {traces(own)}")
    os.close(own)


def read_meanwhile():
    own, looks = new_file(), []
    reader = subprocess.Popen(["cat", *[PATH] * 10], stdout=subprocess.DEVNULL)
    while reader.poll() is None:
        drop_pages(own)
        looks.append(traces(own) > 0)
        time.sleep(0.01)
    print(f"a mere reader: traces after {sum(looks)} of {len(looks)} drops")
    os.close(own)


def try_leases():
    own, neighbour = new_file(), os.open(PATH, os.O_RDONLY)
    print("a write lease beside a neighbour:", gets_lease(own, fcntl.F_WRLCK))
    print("a read lease:", gets_lease(neighbour, fcntl.F_RDLCK))
    child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[own])
    os.close(own)
    print("  with the worker's descriptor closed, and a forked child:", gets_lease(neighbour, fcntl.F_RDLCK))
    child.communicate()
    print("  and without that child:", gets_lease(neighbour, fcntl.F_RDLCK))


for event in ("nothing", "the worker writes another block", "the writer unmaps",
              "the writer unmaps and drops its pages"):
    store_through_a_mapping(event)
read_meanwhile()
try_leases()
os.unlink(PATH)
