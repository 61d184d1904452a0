"""Includes point one way, in the order that the CMakeLists.txt files and the documents give."""
import graphlib
import re

import pytest

from harness import ROOT

SOURCES = [path.relative_to(ROOT) for top in ("include", "src", "dataflow", "trees")
           for path in sorted((ROOT / top).rglob("*")) if path.suffix in (".h", ".hpp", ".cc")]
LAYERS = re.findall(r"^add_subdirectory\((\w+)\)", (ROOT / "src/CMakeLists.txt").read_text(), re.MULTILINE)

# The simulator runs these, so they reach the outside world only through the interfaces of src/io.
SIMULATED = re.compile(r"src/(base|io|rpc|storage|ledger/(record|agent)|cluster"
                       r"|checkpoint|data|recovery|commit|worker)/")
REAL = re.compile(r"src/(platform|ledger/backends)/")
READS_REAL_FILES = "src/recovery/reopen/disk_summary.cc"


def includes():
    """Yields (file, header) for each of the project's own headers that a file includes."""
    for file in SOURCES:
        for name in re.findall(r'^#include "(.*)"', (ROOT / file).read_text(), re.MULTILINE):
            name = name.replace(".pb.h", ".proto")
            found = [folder / name for folder in (ROOT / file.parent, ROOT / "src", ROOT / "include", ROOT)]
            yield file, next(path for path in found if path.exists()).relative_to(ROOT)


def offenders(is_wrong):
    return [f"{file} includes {header}" for file, header in includes() if is_wrong(file, header)]


def height(path):
    top = ["include", "src", "dataflow", "trees"].index(path.parts[0])
    return top, LAYERS.index(path.parts[1]) if path.parts[0] == "src" else 0


def test_nothing_includes_a_higher_layer():
    assert not offenders(lambda file, header: height(header) > height(file))


def test_the_folders_within_a_layer_form_no_cycle():
    """The headers at the top of trees/ are the interfaces of its folders, so they are left out."""
    uses = {}
    for file, header in includes():
        pair = [path.parts[:2] if path.parts[0] == "trees" else path.parts[:-1] for path in (file, header)]
        if pair[0] != pair[1] and "trees" not in (str(file.parent), str(header.parent)):
            uses.setdefault(pair[0], set()).add(pair[1])
    graphlib.TopologicalSorter(uses).prepare()


def test_the_protocol_does_no_real_io():
    assert not offenders(lambda file, header: SIMULATED.match(str(file)) and REAL.match(str(header))
                         and str(file) != READS_REAL_FILES)


def test_dataflow_and_trees_use_the_array_as_any_program_does():
    assert not offenders(lambda file, header: file.parts[0] in ("dataflow", "trees")
                         and header.parts[0] == "src" and header.parts[1] != "base")


def folders_below(top):
    return {path.parent.relative_to(ROOT / top) for path in (ROOT / top).rglob("*/*")
            if path.suffix in (".h", ".cc", ".proto")}


def test_the_unit_tests_mirror_the_sources():
    assert not [folder for folder in folders_below("tests/unit")
                if not (ROOT / "src" / folder).is_dir() and not (ROOT / folder).is_dir()]


@pytest.mark.parametrize("top, page", [("src", "docs/architecture.md"), ("dataflow", "dataflow/README.md"),
                                       ("trees", "trees/README.md")])
def test_every_folder_is_described(top, page):
    text = (ROOT / page).read_text()
    assert not [folder for folder in folders_below(top) if f"{folder.name}/" not in text]
