"""A server whose store has a corrupt table file regains its redundancy without an operator."""

from pathlib import Path

from support.disk_faults import flip_bit
from support.files import KIB, write_file
from support.marks import expect_failure
from support.waiting import wait_until


@expect_failure(
    "a data node with a flipped bit in its index aborts at each start, until its disk is emptied", strict=False
)
def test_data_node_with_a_corrupt_index_rebuilds_it(cluster):
    write_file(cluster.mounts[0] / "file", 100 * KIB)
    node = cluster.get_process("data-0")
    cluster.restart_all()  # The recovery of the index writes a table file.
    cluster.kill(cluster.get_process(node.name))
    tables = list(Path(node.data_dir).glob("index/*.sst"))
    assert tables, "the index has no table file"
    for table in tables:
        flip_bit(table, 10)
    cluster.expected_aborts.add(node.name)
    cluster.start(node)

    def is_repaired():
        status = cluster.get_status()
        return not (
            status["unreachable_nodes"] or status["data"]["is_reconciling"] or status["data"]["pending_repairs"]
        )

    wait_until(is_repaired, f"the repair of {node.name}", timeout=20)
