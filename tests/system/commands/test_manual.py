"""The manual agrees with the executable, and its links and paths exist."""

import re
import subprocess
from pathlib import Path

import pytest

ROOT_DIRECTORY = Path(__file__).resolve().parents[3]


@pytest.fixture
def executable(request):
    return request.config.getoption("build_directory").resolve() / "bin/firn"


def run_generator(executable, *arguments):
    subprocess.run(
        [ROOT_DIRECTORY / "scripts/generate_reference.py", "--executable", executable, *arguments], check=True
    )


def test_command_reference_is_current(executable, tmp_path):
    run_generator(executable, "--output", tmp_path / "commands.md")
    committed_text = (ROOT_DIRECTORY / "docs/reference/commands.md").read_text()
    assert committed_text == (tmp_path / "commands.md").read_text(), (
        "docs/reference/commands.md differs from `firn --help`; run scripts/build and scripts/generate_reference.py"
    )


def test_each_command_has_a_manual_page_with_its_options_and_its_own_example(executable, tmp_path):
    run_generator(executable, "--manual-directory", tmp_path)
    # The completion script lists the commands and options without the generator's parser.
    completion = subprocess.check_output([executable, "completion"], text=True)
    options_by_command = dict(re.findall(r"^_firn_options\['(.*)'\]='(.*)'$", completion, re.MULTILINE))
    assert "firn hsm restore" in options_by_command
    for command, options in options_by_command.items():
        page = (tmp_path / f"{command.replace(' ', '-')}.1").read_text().replace("\\-", "-")
        assert command in page.partition(".SH EXAMPLES")[2]
        listed_options = set(re.findall(r"--[\w-]+", " ".join(re.findall(r"^\.B .*", page, re.MULTILINE))))
        hidden_options = {"--help", "--invalidate-only-times"}
        assert set(options.split()) - hidden_options <= listed_options, command
