"""docs/reference.md and --help leave nothing out."""
import json
import re
import subprocess

from harness import EPOCHARRAY, ROOT

NAMED = set(re.findall(r"`([-\w]+)", (ROOT / "docs/reference.md").read_text()))


def helps(*command):
    """Yields (words, help) for the command and all beneath it."""
    text = subprocess.check_output([EPOCHARRAY, *command, "--help"], text=True)
    yield command, text
    for name in re.findall(r"^  (\w+)", text.partition("Subcommands:")[2].partition("\n\n")[0], re.MULTILINE):
        yield from helps(*command, name)


def options_in(text):
    return set(re.findall(r"^ +(?:-\w,)?(--[-\w]+)", text, re.MULTILINE))


def test_every_command_and_option_is_in_the_reference():
    commands = dict(helps())
    assert {("run",), ("bench", "job")} <= commands.keys()
    for command, text in commands.items():
        assert {*command, *options_in(text)} - NAMED <= {"--help", "--version"}, command


def test_every_command_has_an_example_and_it_uses_options_that_exist():
    commands = dict(helps())
    for command, text in commands.items():
        examples = re.split(r"\n\n.*:\n  -", text.partition("\nExample")[2])[0]
        assert " ".join(["epocharray", *command]) in examples, command
        for first, second, rest in re.findall(r"epocharray (\w+) ?(\w*)((?:(?! -- )[^\n|])*)", examples):
            usage = commands.get((first, second)) or commands[first,]
            assert set(re.findall(r"--[-\w]+", rest)) <= options_in(usage), (command, rest)


def test_a_commands_own_options_and_examples_come_before_those_that_it_shares():
    commands = dict(helps())
    for command, text in commands.items():
        first = options_in(text.partition("\nExample")[0])
        assert not first & {"--tls", "--metrics", "--units"}, command
    first = options_in(commands["match",].partition("\nExample")[0])
    assert first == {"--help", "--reference", "--radius", "--output", "--json", "--nearest",
                     "--unmatched", "--keep", "--reference-keep"}


def test_every_counter_and_key_of_the_status_is_in_the_reference(start):
    start("generate", "uniform", "-n", 10, "--array", "points", "--dir", "store").succeeds()
    status = json.loads(start("status", "--dir", "store", "--json").succeeds().stdout)
    counters = status["workers"][0]["counters"]
    assert "read_hits" in counters
    missing = {*status, *counters} - NAMED
    assert not missing, f"docs/reference.md lacks {missing}"
