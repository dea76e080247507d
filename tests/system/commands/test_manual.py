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


def read_tracked_files():
    """Returns the text of each tracked file by its path. The journal records the past, so it may name former pages."""
    if not (ROOT_DIRECTORY / ".git").exists():
        pytest.skip("needs a git checkout")
    names = subprocess.check_output(["git", "ls-files", "-z", ":!journal"], cwd=ROOT_DIRECTORY, text=True)
    paths = (ROOT_DIRECTORY / name for name in names.split("\0"))
    return {path: path.read_text(errors="replace") for path in paths if path.is_file()}


def remove_code_blocks(markdown):
    return re.sub(r"^ *```.*?^ *```", "", markdown, flags=re.MULTILINE | re.DOTALL)


def list_anchors(path):
    """Returns the anchors that GitHub gives the headings of a Markdown file."""
    headings = re.findall(r"^#+ (.*)", remove_code_blocks(path.read_text()), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def is_valid_target(path, anchor):
    return path.exists() and (not anchor or anchor in list_anchors(path))


def test_links_and_documentation_paths_exist():
    broken_targets = []
    for path, text in read_tracked_files().items():
        targets = [(ROOT_DIRECTORY, target) for target in re.findall(r"\bdocs/[\w/-]+\.md(?:#[\w-]+)?", text)]
        if path.suffix == ".md":
            links = re.findall(r"\]\((?!\w+:)([^)\s]+)\)", remove_code_blocks(text))
            targets += [(path.parent, link) for link in links]
        for directory, target in targets:
            name, _, anchor = target.partition("#")
            if not is_valid_target(directory / name if name else path, anchor):
                broken_targets.append(f"{path.relative_to(ROOT_DIRECTORY)}: {target}")
    assert not broken_targets, "\n".join(["these files or anchors do not exist:", *sorted(set(broken_targets))])
