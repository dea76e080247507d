"""A damaged header or trailer costs no content, and no other copy of its volume."""

from pathlib import Path

import pytest

from support.archive_nodes import add_archive_node, locate_copy, remove_catalog, run_node_command
from support.disk_faults import find_stored_copies, flip_bit
from support.files import KIB, assert_same_bytes, make_content
from support.waiting import call_within, wait_until

FILE_SIZE = 100 * KIB
DESCRIPTOR_SIZE_OFFSET = 10
DESCRIPTOR_OFFSET = 20

pytestmark = pytest.mark.cluster_options(shards=1, mounts=1)
uses_one_node = pytest.mark.cluster_options(archive_nodes=1, archive_drives=1)


def archive_files(cluster, contents, first_index=0):
    """Returns the contents by path. They are stored in this order."""
    contents = {cluster.mounts[0] / f"file{index}": content for index, content in enumerate(contents, first_index)}
    for path, content in contents.items():
        path.write_bytes(content)
        cluster.archive_and_release(path)
    return contents


def make_contents(count):
    return [make_content(index, FILE_SIZE) for index in range(count)]


def restart_and_wait_for_reclamation(cluster, node):
    """Returns once the node has erased a volume, and so also any other that it takes for empty."""
    cluster.start(node)
    content = cluster.create_released_file("temporary", FILE_SIZE)
    (cluster.mounts[0] / "temporary").unlink()
    wait_until(lambda: not find_stored_copies(node, content), "the erasure of a volume", 60, 0.5)


def damage_header(node, content):
    path, header_offset, _ = locate_copy(node, content)
    flip_bit(path, header_offset + DESCRIPTOR_OFFSET)


def assert_contents(contents):
    for path, content in contents.items():
        assert_same_bytes(call_within(60, path.read_bytes), content, path.name)


@uses_one_node
@pytest.mark.parametrize("is_removed", [True, False], ids=["removed", "rolled_back"])
def test_scan_keeps_the_copies_around_damaged_headers_and_trailers(cluster, is_removed):
    node = cluster.get_process("archive-0")
    contents = archive_files(cluster, [make_content("first", FILE_SIZE)], first_index=100)
    snapshot = cluster.take_snapshot(node)
    contents |= archive_files(cluster, make_contents(7))
    cluster.kill(node)
    paths, header_offsets, content_offsets = zip(*(locate_copy(node, data) for data in contents.values()), strict=True)
    (path,) = set(paths)
    flip_bit(path, header_offsets[0 if is_removed else 1] + DESCRIPTOR_OFFSET)
    flip_bit(path, header_offsets[2] + DESCRIPTOR_OFFSET)
    flip_bit(path, header_offsets[3] + DESCRIPTOR_SIZE_OFFSET)
    flip_bit(path, content_offsets[5] + FILE_SIZE)
    flip_bit(path, header_offsets[7])
    remove_catalog(node)
    if not is_removed:
        (snapshot / "catalog").rename(Path(node.data_dir) / "catalog")
    restart_and_wait_for_reclamation(cluster, node)
    assert_contents(contents)


@uses_one_node
def test_content_that_contains_copies_does_not_displace_real_ones(cluster):
    node = cluster.get_process("archive-0")
    contents = archive_files(cluster, make_contents(2))
    volume_path, _, _ = locate_copy(node, make_content(0, FILE_SIZE))
    cluster.kill(node)
    node = cluster.start(node)
    # It ends with a header whose length reaches over the next real copy.
    prefix = make_content("prefix", KIB)
    contents |= archive_files(cluster, [prefix + volume_path.read_bytes()[: -FILE_SIZE // 2]], first_index=2)
    contents |= archive_files(cluster, [make_content(index, FILE_SIZE // 4) for index in range(3, 7)], first_index=3)
    cluster.kill(node)
    damage_header(node, prefix)
    remove_catalog(node)
    restart_and_wait_for_reclamation(cluster, node)
    assert_contents(contents)


@pytest.mark.cluster_options(archive_nodes=1, archive_drives=2)
def test_volume_that_cannot_be_scanned_is_kept_until_it_can(cluster):
    node = cluster.get_process("archive-0")
    contents = archive_files(cluster, make_contents(2))
    cluster.kill(node)
    path, _, _ = locate_copy(node, make_content(0, FILE_SIZE))
    hidden_path = path.rename(cluster.scratch_directory / "volume")
    path.symlink_to(path.name)
    remove_catalog(node)
    cluster.start(node)
    result = cluster.run_firn("volume", "retire", "--wait", cluster.mounts[0], int(path.name, 16), check=False)
    assert (result.returncode, "could not scan" in result.stderr) == (1, True)

    hidden_path.rename(path)
    wait_until(lambda: not path.exists(), "the scan and the retirement", 60, 0.5)
    assert_contents(contents)


def test_rebuilt_copy_gets_the_intact_header(cluster):
    ((path, content),) = archive_files(cluster, make_contents(1)).items()
    damage_header(cluster.get_process("archive-0"), content)
    add_archive_node(cluster)
    run_node_command(cluster, "drain", "archive-1", "--wait")
    volume_path, header_offset, content_offset = locate_copy(cluster.get_process("archive-2"), content)
    assert path.name.encode() in volume_path.read_bytes()[header_offset:content_offset]


def test_copy_with_a_damaged_header_is_the_last_source_of_a_rebuild(cluster):
    contents = archive_files(cluster, make_contents(1))
    node, wiped_node = cluster.list_processes("archive")
    cluster.kill(node, wiped_node)
    damage_header(node, make_content(0, FILE_SIZE))
    remove_catalog(node)
    cluster.wipe(wiped_node)
    cluster.start_all()
    wait_until(lambda: cluster.get_status()["archive"]["copies_repaired"] == 2, "both rebuilds", 90, 0.5)
    assert_contents(contents)
    cluster.assert_fsck_passes()
