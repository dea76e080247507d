#!/usr/bin/python3
"""Generates the command reference, or the manual pages, from the output of `firn --help` and its subcommands."""

import argparse
import re
import subprocess
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from itertools import groupby
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[1]
# The reference describes an option once if at least this many commands have it.
COMMON_OPTION_MIN_COUNT = 5
INTRODUCTION = """\
# Commands

`scripts/generate_reference.py` generates this page from `--help`, which also has examples for each command. So do the
package's manual pages, such as `man firn-hsm-restore`. A value after `=` is the default."""


@dataclass(frozen=True)
class Option:
    """An option or a positional argument."""

    syntax: str
    description: str
    is_required: bool = field(default=False, compare=False)

    def format_usage(self) -> str:
        long_form = re.sub(r"^(-\w,)+| \(Env:.*", "", self.syntax)
        return long_form if self.is_required else f"[{long_form}]"

    def format_description(self) -> str:
        return self.description + (" (required)" if self.is_required and self.syntax.startswith("-") else "")


@dataclass
class Command:
    name: str
    description: str
    usage: str
    options: list[Option] = field(default_factory=list)
    subcommands: list["Command"] = field(default_factory=list)
    notes: str = ""
    examples: str = ""


def parse_rows(section: str) -> list[tuple[str, str]]:
    """Returns both columns of a section of CLI11's help. A long first column has a line of its own."""
    # The second column starts at the width that main.cc sets.
    return re.findall(r"^  (\S.*(?=\n {38})|\S.{35})\s*(.*)$", section, re.MULTILINE)


def parse_option(syntax: str, description: str) -> Option:
    # CLI11 orders the options after "Needs:" and "Excludes:" by their addresses, which can differ between runs.
    syntax = re.sub(r" (Needs|Excludes):.*|TEXT:|\{false\}", "", syntax.strip())
    if not syntax.startswith("-"):
        syntax = syntax.replace(" TEXT", "")
    return Option(syntax.replace(" REQUIRED", ""), description, " REQUIRED" in syntax)


def read_command(executable: Path, words: tuple[str, ...] = ()) -> Command:
    """Returns the help of `firn WORDS`, with that of all its subcommands."""
    heading, *sections = subprocess.check_output([executable, *words, "--help"], text=True).strip().split("\n\n")
    description, usage = heading.split("\nUsage: ")
    command = Command(" ".join(("firn", *words)), description, usage)
    while sections and sections[0].startswith(("Positionals:\n", "Options:\n", "Subcommands:\n")):
        section = sections.pop(0)
        rows = parse_rows(section)
        if section.startswith("Subcommands:"):
            command.subcommands = [read_command(executable, (*words, name.strip())) for name, _ in rows]
        else:
            command.options += [parse_option(*row) for row in rows if not row[0].startswith("-h,")]
    if not sections or not sections[-1].startswith("Example"):
        raise SystemExit(f"`{command.name} --help` must end with a paragraph that starts with 'Example'")
    command.examples = sections.pop().removeprefix("Example:\n").removeprefix("Examples:\n")
    command.notes = "\n\n".join(sections)
    return command


def list_commands(command: Command) -> Iterator[Command]:
    yield command
    for subcommand in command.subcommands:
        yield from list_commands(subcommand)


def split_blocks(text: str) -> Iterator[tuple[bool, str]]:
    """Yields (is_preformatted, text) for each block of `text`. Indented lines are preformatted."""
    for paragraph in filter(None, text.split("\n\n")):
        for is_indented, lines in groupby(paragraph.splitlines(), lambda line: line.startswith("  ")):
            yield is_indented, "\n".join(line.removeprefix("  ") for line in lines)


def format_option_list(options: list[Option]) -> str:
    return "\n".join(f"- `{option.syntax}`: {option.format_description()}" for option in options)


def format_link(command: Command) -> str:
    return f"[{command.name.split()[-1]}](#{command.name.replace(' ', '-')})"


def format_section(command: Command, common_options: list[Option]) -> Iterator[str]:
    yield f"{'###' if command.name.count(' ') > 1 else '##'} {command.name}"
    if command.subcommands:
        yield f"{command.description.rstrip('.')}. Subcommands: {', '.join(map(format_link, command.subcommands))}."
    else:
        options = [option for option in command.options if option.syntax.startswith("-")]
        common_syntax = [option.format_usage() for option in options if option in common_options]
        own_syntax = ["[OPTIONS]"] if len(common_syntax) < len(options) else []
        usage = command.usage.replace(" [OPTIONS]", " ".join(["", *common_syntax, *own_syntax]))
        yield f"{command.description}."
        yield f"```\n{usage}\n```"
    yield format_option_list([option for option in command.options if option not in common_options])
    for is_preformatted, text in split_blocks(command.notes):
        yield f"```\n{text}\n```" if is_preformatted else text


def format_reference(root: Command) -> str:
    counts = Counter(option for command in list_commands(root) for option in command.options)
    common_options = [option for option, count in counts.items() if count >= COMMON_OPTION_MIN_COUNT]
    blocks = [
        INTRODUCTION,
        "## Common arguments",
        format_option_list([replace(option, is_required=False) for option in common_options]),
    ]
    for command in list_commands(root):
        blocks += format_section(command, common_options)
    return "\n\n".join(filter(None, blocks)) + "\n"


def escape_roff(text: str) -> str:
    """Keeps the characters that roff would interpret or replace, so that examples can be copied."""
    replacements: dict[str, str | int | None] = {"\\": r"\e", "-": r"\-", "'": r"\(aq", "`": r"\(ga", '"': r"\(dq"}
    return re.sub(r"^\.", r"\\&.", text.translate(str.maketrans(replacements)), flags=re.MULTILINE)


def format_roff_options(options: list[Option]) -> str:
    return "\n".join(
        f".TP\n.B {escape_roff(option.syntax)}\n{escape_roff(option.format_description())}" for option in options
    )


def format_roff_blocks(text: str) -> str:
    return "\n".join(
        f".PP\n.nf\n{escape_roff(block)}\n.fi" if is_preformatted else f".PP\n{escape_roff(block)}"
        for is_preformatted, block in split_blocks(text)
    )


def get_page_name(command: Command) -> str:
    return command.name.replace(" ", "-")


def format_manual_page(command: Command) -> str:
    name = get_page_name(command)
    lines = [f'.TH {name.upper()} 1 "" Firn', ".nh", ".ad l"]
    lines += [".SH NAME", escape_roff(f"{name} - {command.description}"), ".SH SYNOPSIS", escape_roff(command.usage)]
    subcommands = [Option(f"{get_page_name(child)}(1)", child.description) for child in command.subcommands]
    sections = {
        "OPTIONS": format_roff_options(command.options),
        "SUBCOMMANDS": format_roff_options(subcommands),
        "NOTES": format_roff_blocks(command.notes),
        "EXAMPLES": format_roff_blocks(command.examples),
    }
    lines += [f".SH {title}\n{content}" for title, content in sections.items() if content]
    return "\n".join(lines) + "\n"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", type=Path, default=ROOT_DIRECTORY / "build/bin/firn")
    destination = parser.add_mutually_exclusive_group()
    destination.add_argument("--output", type=Path, default=ROOT_DIRECTORY / "docs/reference/commands.md")
    destination.add_argument("--manual-directory", type=Path, help="write the manual pages there, and no reference")
    arguments = parser.parse_args()
    root = read_command(arguments.executable)
    if arguments.manual_directory is None:
        arguments.output.write_text(format_reference(root))
        return
    arguments.manual_directory.mkdir(parents=True, exist_ok=True)
    for command in list_commands(root):
        (arguments.manual_directory / f"{get_page_name(command)}.1").write_text(format_manual_page(command))


if __name__ == "__main__":
    main()
