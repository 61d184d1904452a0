"""Puts the library's messages, which name the command's options, into Python's words."""
import contextlib
import re
from typing import Callable, Iterator

from .errors import UsageError

_FLAGS = ("skip-bad", "open", "static", "forces", "kth-only", "resume", "resume-changed",
          "start-over", "global-step", "individual-steps", "overwrite", "partial-matter",
          "nearest", "unmatched")
_COLUMNS = ("position", "sky", "velocity", "mass", "weight", "keep", "columns", "units",
            "reference", "reference-position", "reference-sky", "reference-units",
            "reference-weight", "reference-keep", "carry")
_SETTINGS = ("box", "length-unit", "radius", "link", "edges", "log-bins", "min-members", "name",
             "output", "G", "softening", "kernel", "accuracy", "steps", "until", "to-redshift",
             "dt", "step-accuracy", "cosmology", "snapshot-every", "snapshot-at", "overdensity",
             "critical-density")
_OF_MESHES = ("cells", "scheme", "project", "redshift-space", "side", "redshift", "power", "order")
# With a job, these are no arguments of a call, but options of `epocharray run`.
_OF_CLUSTER = ("workers", "machines", "threads", "cache", "disk", "dir", "block-size", "resume",
               "resume-changed", "start-over")

# An option, and then perhaps what can only be its value: NAME=NUMBER,..., COLUMN=UNIT, a list, or a
# number.
_OPTION = re.compile(r"""(?<![^\s(])--(?P<name>[A-Za-z][\w-]*)(?![\w-]|\.\w)
                         (?:[ =](?P<value>(?P<numbers>(?:,?\w+=-?\d+(?:\.\d+)?(?:e[-+]?\d+)?)+\b)
                                          | '[^']*=[^']*' | [\w.]+=\w+ | \w+(?:,\w+)+
                                          | spline\b | plummer\b
                                          | -?\d+(?:\.\d+)?(?:e[-+]?\d+)?\w*))?""", re.VERBOSE)


def with_arguments(message: str, call: str, has_job: bool) -> str:
    """`--velocity 0` becomes `velocity=0`. Other words with dashes may be the user's, and stay."""
    known = {*_FLAGS, *_COLUMNS, *_SETTINGS, *_OF_MESHES, *_OF_CLUSTER}
    known -= set(_OF_CLUSTER if has_job else ())

    def argument(found: "re.Match[str]") -> str:
        name, value = found["name"], found["value"]
        if name == "help":
            return f"help(epocharray.{call})"
        if name not in known:
            return found[0]
        keyword = name.replace("-", "_")
        if name in _FLAGS:
            return f"`{keyword}=True`" + message[found.end("name"):found.end()]
        if name == "cosmology" and found["numbers"]:
            return f"`{keyword}={value!r}`"
        return f"`{keyword}={_literal(value)}`" if value else f"`{keyword}`"

    return _OPTION.sub(argument, message)


@contextlib.contextmanager
def rewording_errors(reword: Callable[[str], str]) -> Iterator[None]:
    try:
        yield
    except UsageError as error:
        error.args = (reword(str(error)),)
        raise


def _literal(value: str) -> str:
    column, equals, unit = value.strip("'").rpartition("=")
    if equals:
        return repr({column: unit})
    return value if re.fullmatch(r"-?\d[-+.e\d]*", value) else repr(value)
