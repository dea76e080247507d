"""Fails if a file in src/ includes a module that its own module does not depend on in CMakeLists.txt.

All modules share one include root, so the compiler accepts any include, and the linker notices only some.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[1]
# The directories of a module, from the bottom. Each includes only those before it. "" is the module's own directory.
LAYERS = {
    "meta": ("state", "hsm", "namespace", "txn", "quota", "recovery", "lease", "coordinator", "membership", "server"),
    "fuse": ("callers", "kernel", "handlers", ""),
}
# These belong to the layer of their module's own directory.
UNLAYERED_DIRECTORIES = {"takeover"}


def read_dependencies() -> dict[str, set[str]]:
    """Returns, for each module, itself and all modules below it. CMakeLists.txt lists them from the bottom."""
    dependencies = {"proto": {"proto"}}
    text = (ROOT_DIRECTORY / "CMakeLists.txt").read_text()
    for module, libraries in re.findall(r"firn_add_module\((\w+)([^)]*)\)", text):
        dependencies[module] = {module}.union(*(dependencies[name] for name in re.findall(r"firn_(\w+)", libraries)))
    return dependencies | {"cli": {"cli", *dependencies}}


def is_allowed(source: tuple[str, ...], header: tuple[str, ...], dependencies: dict[str, set[str]]) -> bool:
    layers = LAYERS.get(source[0], ()) if source[0] == header[0] else ()
    directories = ("/".join(parts[1:-1]) for parts in (source, header))
    source_layer, header_layer = ("" if name in UNLAYERED_DIRECTORIES else name for name in directories)
    if layers and ("" in layers or (source_layer and header_layer)):
        return layers.index(header_layer) <= layers.index(source_layer)
    return header[0] in dependencies[source[0]]


def find_violations() -> Iterator[str]:
    dependencies = read_dependencies()
    source_directory = ROOT_DIRECTORY / "src"
    for path in sorted([*source_directory.rglob("*.h"), *source_directory.rglob("*.cc")]):
        source = path.relative_to(source_directory)
        for header in re.findall(r'^#include "(.*)"', path.read_text(), re.MULTILINE):
            if not is_allowed(source.parts, Path(header).parts, dependencies):
                yield f"src/{source} includes {header}, which is not in a layer below it"


if __name__ == "__main__":
    sys.exit("\n".join(find_violations()) or 0)
