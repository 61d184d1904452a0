"""Runs the `epocharray` command for a science call that was given no job.

The command starts workers on all cores, and removes their store afterwards. So this process
keeps no state, and neither an earlier call nor an interrupted one can affect the next.
"""
import json
import os
import pathlib
import re
import shutil
import subprocess
from typing import Any, Callable, Mapping

import numpy as np

from .errors import Error, JobFailed, UsageError

EXIT_USAGE = 2
SECONDS_TO_STOP = 10
VALUES_PER_WORD = 1000  # Linux limits each word of a command to 128 KiB.
LAUNCHERS_PREFIX = "epocharray: "


def run(command: str, options: Mapping[str, Any], folder: str,
        say: Callable[[str], None], reword: Callable[[str], str]) -> dict[str, Any]:
    """Gives `say` each line as it comes, and returns the figures that the command ends with."""
    if "EPOCHARRAY_WORKER" in os.environ:
        raise UsageError(f"under `epocharray run`, {command} needs the job as its first argument")
    try:
        return _execute([command, "--json", *_arguments(options)], folder, say, reword)
    except UsageError as error:
        refusal = error
    _check_keywords(command, options)
    raise refusal


def import_file(path: str, array: str, folder: str) -> str:
    """Makes a store within the folder, and returns its path."""
    if "EPOCHARRAY_WORKER" in os.environ:
        raise UsageError(f"under `epocharray run`, a Tree of {path} needs the job first")
    store = os.path.join(folder, "store")
    _execute(["import", "--unchecked", "--workers=1", f"--dir={store}", "--", path, array], folder,
             say=lambda _: None, reword=str)
    return store


def _execute(words: list[str], folder: str, say: Callable[[str], None],
             reword: Callable[[str], str]) -> dict[str, Any]:
    child = subprocess.Popen([_executable(), *words],
                             env=os.environ | {"TMPDIR": folder, "EPOCHARRAY_PRINT_EXIT_CODE": "1"},
                             stdin=subprocess.DEVNULL,
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace")
    figures: dict[str, Any] = {}
    cause = ""
    try:
        for line in child.stdout or ():
            if line.startswith("{"):
                figures |= json.loads(line)
            elif line := reword(line.rstrip()):
                cause = line.removeprefix(LAUNCHERS_PREFIX)
                say(line)
        child.wait()
    finally:
        _stop(child)
    # `returncode` is always 0 if this process ignores SIGCHLD, or reaps all of its children.
    code = figures.pop("exit_code", None)
    if code is None:
        raise JobFailed(f"`epocharray {words[0]}` was killed" + (cause and f", after: {cause}"))
    if code != 0:
        kind: type[Error] = UsageError if code == EXIT_USAGE else JobFailed
        raise kind(cause or f"`epocharray {words[0]}` ended with the code {code}")
    return figures


def _check_keywords(command: str, options: Mapping[str, Any]) -> None:
    """The command's help lists its options. It is asked only once the command has refused."""
    usage = subprocess.run([_executable(), command, "--help"], capture_output=True, text=True,
                           check=True).stdout
    known = {"input", "implied-unit", *re.findall(r"(?:^  |,)--?(\w[\w-]*)", usage, re.MULTILINE)}
    for name in options:
        if name.replace("_", "-") not in known:
            raise TypeError(f"{command}() got an unexpected keyword argument '{name}'")


def _stop(child: "subprocess.Popen[str]") -> None:
    child.terminate()
    try:
        child.communicate(timeout=SECONDS_TO_STOP)
    except subprocess.TimeoutExpired:
        child.kill()
        child.wait()


def _arguments(options: Mapping[str, Any]) -> list[str]:
    words = []
    for name, value in options.items():
        flag = "--" + name.replace("_", "-")
        if name == "k":
            words += ["-k", str(value)]
        elif value is True:
            words.append(flag)
        elif name != "input" and value is not False:
            texts = list(map(str, np.ravel(value).tolist()))
            for first in range(0, max(1, len(texts)), VALUES_PER_WORD):
                words.append(f"{flag}={','.join(texts[first:first + VALUES_PER_WORD])}")
    return [*words, "--", options["input"]]


def _executable() -> str:
    """The command of the same build or installation as this package, or else that on the PATH."""
    for folder in pathlib.Path(__file__).absolute().parents[1:5]:
        if found := shutil.which("epocharray", path=str(folder / "bin")):
            return found
    if found := shutil.which("epocharray"):
        return found
    raise UsageError("the command `epocharray` is neither beside this package nor on the PATH")
