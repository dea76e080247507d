"""The usage that `firn quota report` shows, and the usage that a walk through a mount counts."""

import collections
import json
import os
import stat

Usage = collections.namedtuple("Usage", ["files", "bytes", "resident_bytes"], defaults=[0, 0, 0])


def parse_report(output):
    """Returns the lines of `firn quota report --json` by kind and id."""
    return {(line["kind"], line["id"]): line for line in map(json.loads, output.splitlines())}


def read_usage(cluster):
    """Returns the Usage of each account that has any, by kind and id."""
    report = parse_report(cluster.run_firn("quota", "report", "--json", cluster.mounts[-1]).stdout)
    return {account: Usage(*map(line.get, Usage._fields)) for account, line in report.items() if line["files"]}


def walk_usage(cluster, projects=()):
    """The same from lstat. `projects` are directories of the first mount. No file may be sparse or partly released."""
    mount = cluster.mounts[0]
    project_ids = {os.lstat(project).st_ino for project in projects}
    released_fids = {state["fid"] for state in cluster.list_states("-r", mount) if state["released"]}
    inodes = {}
    pending = [(mount, None)]
    while pending:
        path, project = pending.pop()
        attributes = os.lstat(path)
        project = attributes.st_ino if attributes.st_ino in project_ids else project
        # A hard link that is older than a project counts for it.
        if project is not None or attributes.st_ino not in inodes:
            inodes[attributes.st_ino] = attributes, project
        if stat.S_ISDIR(attributes.st_mode):
            pending += [(child, project) for child in path.iterdir()]

    totals = collections.defaultdict(Usage)
    for fid, (attributes, project) in inodes.items():
        size = attributes.st_size if stat.S_ISREG(attributes.st_mode) else 0
        usage = Usage(1, size, 0 if fid in released_fids else size)
        for account in [("user", attributes.st_uid), ("group", attributes.st_gid), ("project", project)]:
            if account[1] is not None:
                totals[account] = Usage(*map(sum, zip(totals[account], usage, strict=True)))
    return dict(totals)
