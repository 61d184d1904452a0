"""Tells the library which modules the program uses, so that no run mixes two versions of one."""
import functools
import os
import sys
import sysconfig
from importlib.machinery import ModuleSpec
from types import CodeType, ModuleType
from typing import Any, Optional, Sequence

from . import _native

_STANDARD_LIBRARY = sysconfig.get_path("stdlib") + os.sep
_SYSTEM = ("/usr/lib/", "/usr/lib64/")  # Its packages may be updated under any job.

_imported: set[str] = set()


def _report(file: object, name: str) -> None:
    if not isinstance(file, str) or file.startswith("<"):
        return
    is_installed = bool({"site-packages", "dist-packages"} & set(file.split(os.sep)))
    if name:
        _imported.add(file)
    if not file.startswith(_SYSTEM if is_installed else _STANDARD_LIBRARY):
        _native.note_module(os.fsencode(file), os.fsencode(name))


class _LaterImports:
    """A finder that asks the others, and watches what they find."""

    def find_spec(self, name: str, path: Optional[Sequence[str]] = None,
                  target: Optional[ModuleType] = None) -> Optional[ModuleSpec]:
        for finder in sys.meta_path[sys.meta_path.index(self) + 1:]:
            if not hasattr(finder, "find_spec"):
                break
            if spec := finder.find_spec(name, path, target):
                _report(spec.has_location and spec.origin, name)
                return spec
        return None


def _hear(event: str, arguments: tuple[Any, ...]) -> None:
    """Watches for files that are run by their path, as with runpy or spec_from_file_location."""
    if event == "exec" and isinstance(code := arguments[0], CodeType):
        if code.co_filename not in _imported:
            _report(code.co_filename, "")


@functools.cache
def report_modules() -> None:
    """Reports the modules that are loaded, and from now on each that will be."""
    sys.meta_path.insert(0, _LaterImports())
    for name, module in list(sys.modules.items()):
        if issubclass(type(module), ModuleType):  # Any use of a lazy module would load it.
            _report(object.__getattribute__(module, "__dict__").get("__file__"), str(name))
    sys.addaudithook(_hear)
    for file in set(map(os.fsdecode, _native.take_python_files())) - _imported:
        _report(file, "")
