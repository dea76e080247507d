"""What the mount's replies on the control channel reveal, whether or not the `firn` command prints it."""

import fcntl
import os
import struct

from support.files import KIB, write_file
from support.marks import requires_root
from support.users import OTHER_USER
from support.waiting import wait_until

# From src/control/framing.h.
CONTROL_VERSION = 2
BUFFER_SIZE = 16383
CONTROL_COMMAND = 3 << 30 | BUFFER_SIZE << 16 | 0xF1 << 8 | 1


def encode_field(number, content):
    return bytes([number << 3 | 2, len(content)]) + content


def send_request(descriptor, fields):
    """`fields` and the result are encoded as in proto/control.proto."""
    message = bytes([1 << 3, CONTROL_VERSION]) + fields
    buffer = bytearray((struct.pack(">I", len(message)) + message).ljust(BUFFER_SIZE, b"\0"))
    fcntl.ioctl(descriptor, CONTROL_COMMAND, buffer)
    return bytes(buffer[4 : 4 + struct.unpack_from(">I", buffer)[0]])


def read_state_output(path):
    """The replies to the requests of `firn hsm state path`, up to the one with the file's attributes."""
    descriptor = os.open(path.parent, os.O_RDONLY)
    job_id = send_request(descriptor, encode_field(2, encode_field(1, encode_field(2, b""))))
    output = bytearray(
        send_request(descriptor, job_id + encode_field(4, encode_field(2, encode_field(2, path.name.encode()))))
    )

    def has_attributes():
        output.extend(send_request(descriptor, job_id))
        return struct.pack("<Q", path.stat().st_ino) in output

    wait_until(has_attributes, "the file's state")
    return bytes(output)


@requires_root
def test_state_omits_the_name_of_a_link_in_a_private_directory(cluster):
    mount = cluster.mounts[0]
    (mount / "private").mkdir(0o700)
    write_file(mount / "public", KIB)
    (mount / "public").chmod(0o644)
    os.link(mount / "public", mount / "private/secret-name")
    with cluster.pause(*cluster.list_processes("mover")):
        cluster.run_firn("hsm", "archive", mount / "private/secret-name")
        assert b"secret-name" not in OTHER_USER.call(read_state_output, mount / "public")
