"""What the cases of the Python interface share."""

import textwrap
from pathlib import Path

from lib import EPOCHARRAY


def write(name, text):
    Path(name).write_text(textwrap.dedent(text))
    return name


def job(*words, workers=3):
    """The words of a job on one host, in which each worker is a machine."""
    return [
        EPOCHARRAY,
        "run",
        "--workers",
        workers,
        "--machines",
        workers,
        "--cache",
        "64MiB",
        "--progress",
        "none",
        "--dir",
        "store",
        *words,
    ]
