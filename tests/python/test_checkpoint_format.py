"""A reader that is written from docs/checkpoint-format.md, and shares no code with the product."""
import collections
import struct

import numpy as np
from harness import crc32c


def varints(stream):
    value = shift = 0
    for byte in stream:
        value, shift = value | (byte & 127) << shift, shift + 7
        if byte < 128:
            yield value
            value = shift = 0


def message(data):
    """Each field's values, by its number."""
    stream, fields = iter(data), collections.defaultdict(list)
    numbers = varints(stream)
    for key in numbers:
        if key & 7 == 0:
            value = next(numbers)
        else:
            fixed = {1: 8, 5: 4}.get(key & 7)
            value = bytes(next(stream) for _ in range(fixed or next(numbers)))
            value = int.from_bytes(value, "little") if fixed else value
        fields[key >> 3].append(value)
    return fields


def members(run_list):
    numbers, end = varints(run_list), 0
    for head in numbers:
        begin = end + (head >> 2)
        end = begin + (next(numbers) if head & 1 else 1)
        yield from range(begin, end)


def verified(data, checksum):
    assert crc32c(data) == checksum
    return data


def blocks_in(folder, file):
    name = message(file[1][0])
    data = (folder / f"data-{sum(name[1]):06}-{sum(name[2]):016x}-{sum(name[3])}").read_bytes()
    assert len(data) == file[2][0]
    index = message(verified(data[-file[3][0]:], file[4][0]))
    taken = set(members(file[6][0]))
    columns = *(varints(index[number][0]) for number in (1, 2, 3)), np.frombuffer(index[4][0], "u4")
    for extent, offset, length, checksum in zip(*columns, strict=True):
        table = message(verified(data[offset:offset + length], checksum))
        lengths = list(varints(table[2][0]))
        begin = offset - sum(lengths)
        stored = [place for place in range(32) if table[1][0] >> place & 1]
        for place, size, crc in zip(stored, lengths, np.frombuffer(table[3][0], "u4"), strict=True):
            if extent in taken:
                yield extent * 32 + place, verified(data[begin:begin + size], crc)
            begin += size


def test_the_page_is_enough_to_read_an_array(start, folder):
    values = np.random.default_rng(1).integers(0, 2**64, 40 * 512, "u8")  # So the blocks are plain.
    np.save(folder / "values.npy", values)
    start("import", "values.npy", "values", "--dir", "store", "--block-size", "4KiB").succeeds()
    start("checkpoint", "saved", "--dir", "store").succeeds()

    whole = (folder / "saved/checkpoint-000001").read_bytes()
    body = verified(whole[:-4], *struct.unpack("<I", whole[-4:]))
    assert struct.unpack("<22sI", body[:26]) == (b"epocharray checkpoint\n", 1)
    manifest = message(body[26:])
    assert manifest[1] == [] and manifest[4] == [4096]
    blocks = dict(each for file in map(message, manifest[10])
                  for each in blocks_in(folder / "saved", file))
    assert [number % 2**32 for number in sorted(blocks)] == list(range(40))
    assert b"".join(blocks[number] for number in sorted(blocks)) == values.tobytes()
