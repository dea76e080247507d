"""Imports of the objects of a CommandBackend."""

import os

from support.manifest import format_manifest, run_import


def import_site_objects(cluster, backend, paths, content):
    """Imports each of `paths` from an object whose key is that path. All objects are links to one file."""
    backend.put_site_object(paths[0], content)
    site_directory = backend.directory / "site"
    for path in paths[1:]:
        (site_directory / path).parent.mkdir(exist_ok=True)
        os.link(site_directory / paths[0], site_directory / path)
    rows = [[path, len(content), 0, 0, 644, 1, 1, "-", "archive-0", "object", path] for path in paths]
    run_import(cluster, format_manifest(rows))


def list_downloaded_keys(backend):
    """In the order in which the downloads began."""
    calls = map(str.split, (backend.directory / "calls").read_text().splitlines())
    return [call[1] for call in calls if call[0] == "import-get"]
