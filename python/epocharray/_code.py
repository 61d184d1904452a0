"""Tells the launcher which modules the program uses, so no worker restarts on an edit."""
import os
import sys
import sysconfig
from importlib.machinery import PathFinder
from typing import Any, Optional, Sequence

from . import _native

_STANDARD_LIBRARY = sysconfig.get_path("stdlib") + os.sep
_THIS_PACKAGE = os.path.dirname(__file__) + os.sep
_SYSTEM = ("/usr/lib/", "/usr/lib64/")  # Its packages may be updated under any job.


def _report(file: Optional[str], name: str = "") -> None:
    """A resume compares only modules with a name, so a run may go on after an upgrade."""
    if not isinstance(file, str):
        return
    is_installed = bool({"site-packages", "dist-packages"} & set(file.split(os.sep)))
    if file.startswith(_SYSTEM if is_installed else _STANDARD_LIBRARY):
        return
    name = "" if is_installed or file.startswith(_THIS_PACKAGE) else name
    _native.report_code(os.fsencode(file), os.fsencode(name))


class _LaterImports:
    """A finder that only watches."""

    @staticmethod
    def find_spec(name: str, path: Optional[Sequence[str]] = None, _target: Any = None) -> None:
        if spec := PathFinder.find_spec(name, path):
            _report(spec.origin)


def report_modules() -> None:
    """Those that are imported, which a resume compares too, and from now on those that will be."""
    if any(isinstance(finder, _LaterImports) for finder in sys.meta_path):
        return
    for name, module in list(sys.modules.items()):
        if issubclass(type(module), type(sys)):  # Any use of a lazy module would load it.
            _report(object.__getattribute__(module, "__dict__").get("__file__"), str(name))
    sys.meta_path.insert(0, _LaterImports())
