"""tests/promises.md names only tests that exist."""
import re
from pathlib import Path

TESTS = Path(__file__).resolve().parent.parent
ROWS = re.findall(r"^\| (P\d+) \|.*\|(.*)\|$", (TESTS / "promises.md").read_text(), re.MULTILINE)
PATH_OR_NAME = re.compile(r"`(\w+)`|\b((?!journal/)\w+/[\w/]+\.(?:py|cc))")


def missing_tests(checks):
    source = None
    for name, path in PATH_OR_NAME.findall(checks):
        if path and not (TESTS / path).exists():
            yield path
        elif path:
            source = (TESTS / path).read_text()
        elif source and name not in source:
            yield name


def test_each_promise_has_its_own_number():
    assert len(dict(ROWS)) == len(ROWS) > 250


def test_the_named_tests_exist():
    assert [(number, name) for number, checks in ROWS for name in missing_tests(checks)] == []
