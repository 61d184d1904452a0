"""What the cases about reading and writing files share."""

import itertools
from pathlib import Path

import numpy as np
from lib import EPOCHARRAY, SMALL, prepare, run

_stores = (f"store-{number}" for number in itertools.count())


def write(name, *lines):
    Path(name).write_text("".join(line + "\n" for line in lines), encoding="utf-8")


def imported(name, output="rows.npy", **options):
    """What `import` makes of that input, as `export` gives it back. Only a .npy output is loaded."""  # noqa: E501
    store = next(_stores)
    run(EPOCHARRAY, "import", name, "rows", "--dir", store, *SMALL, **options)
    prepare(EPOCHARRAY, "export", "rows", output, "--dir", store, *SMALL)
    return np.load(output) if output.endswith(".npy") else None
