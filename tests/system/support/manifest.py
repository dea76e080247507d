"""Imported volumes and their manifests."""

import ctypes
import random
from pathlib import Path

PADDING = b"-" * 512


def compute_checksum(content):
    function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    function.restype = ctypes.c_uint64
    return function(content, ctypes.c_size_t(len(content)))


def get_volume_path(cluster, node_index, number):
    return Path(cluster.get_process(f"archive-{node_index}").data_dir) / "imported" / str(number)


def write_volumes(cluster, contents_by_path, node_indexes=(0, 1)):
    """Stores the contents in a new volume on each node, and returns the rows of their manifest."""
    number = random.getrandbits(40)
    rows = []
    volume = bytearray()
    for path, content in contents_by_path.items():
        volume += PADDING
        locations = [field for index in node_indexes for field in (f"archive-{index}", number, len(volume))]
        checksum = f"{compute_checksum(content):016x}"
        rows.append([path, len(content), 1234, 567, "0640", "1500000000.25", 1600000000, checksum, *locations])
        volume += content
    for index in node_indexes:
        path = get_volume_path(cluster, index, number)
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(volume)
    return rows


def format_manifest(rows, separator="\t"):
    return "".join(separator.join(map(str, row)) + "\n" for row in rows)


def run_import(cluster, text, *arguments, is_piped=False, check=True, encoding="utf-8"):
    command = ["import", "--json", "--config", cluster.directory / "firn.toml", *arguments]
    if is_piped:
        return cluster.run_firn(*command, "-", check=check, input=text)
    manifest = cluster.scratch_directory / "manifest.tsv"
    manifest.write_bytes(text.encode(encoding))
    return cluster.run_firn(*command, manifest, check=check)
