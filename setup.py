"""For `pip install .`: has CMake build the extensions and the `epocharray` command.

It needs the packages of scripts/packages.txt. It builds in ./build, or where EPOCHARRAY_BUILD says,
so after `make` there is nothing left to compile.
"""
import os
import pathlib
import re
import subprocess
import sys

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

BUILD = pathlib.Path(os.environ.get("EPOCHARRAY_BUILD", "build")).resolve()
SCRATCH = BUILD / "pip"
COMMANDS = [BUILD / "bin" / "epocharray", *BUILD.glob("bin/epocharray-parquet")]
BYTES_PER_COMPILER = 1500 << 20


class BuildWithCMake(build_ext):
    def build_extension(self, extension):
        path = pathlib.Path(self.get_ext_fullpath(extension.name))
        built = BUILD / "python" / "epocharray" / path.name
        if not built.exists():  # Not for this version of Python, at least.
            subprocess.check_call(["cmake", "-S.", "-B", BUILD, "-GNinja",
                                   f"-DPython_EXECUTABLE={sys.executable}"])
        memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
        jobs = max(1, min(len(os.sched_getaffinity(0)), memory // BYTES_PER_COMPILER))
        subprocess.check_call(["cmake", "--build", BUILD, f"-j{jobs}",
                               "--target", "python_science", "epocharray_cli"])
        self.mkpath(str(path.parent))
        self.copy_file(str(built), str(path))


SCRATCH.mkdir(parents=True, exist_ok=True)
setup(version=re.search(r"epocharray VERSION (\S+)", pathlib.Path("CMakeLists.txt").read_text())[1],
      package_dir={"": "python"},
      packages=["epocharray"],
      package_data={"epocharray": ["py.typed", "*.pyi"]},
      ext_modules=[Extension("epocharray._native", []), Extension("epocharray._science", [])],
      data_files=[("bin", [os.path.relpath(path) for path in COMMANDS]),
                  ("lib", [os.path.relpath(BUILD / "lib" / "libepocharray_hook.so")])],
      cmdclass={"build_ext": BuildWithCMake},
      options={"build": {"build_base": str(SCRATCH)}, "egg_info": {"egg_base": str(SCRATCH)}})
