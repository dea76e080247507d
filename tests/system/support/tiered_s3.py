"""An S3 server in memory, with the archival storage classes that MinIO and moto lack. It checks no signature."""

import base64
import contextlib
import dataclasses
import hashlib
import http.server
import threading
import urllib.parse

GLACIER_CLASSES = ("GLACIER", "DEEP_ARCHIVE")


@dataclasses.dataclass
class StoredObject:
    content: bytes
    storage_class: str
    is_offline: bool
    is_restored: bool = False


class TieredHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_arguments):
        pass

    def send_reply(self, status, body=b"", headers=None):
        self.send_response_only(status)
        for name, value in ({"Content-Length": len(body)} | (headers or {})).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    def send_s3_error(self, status, code, message=""):
        self.send_reply(status, f"<Error><Code>{code}</Code><Message>{message}</Message></Error>".encode())

    def serve_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        bucket_name, _, key = urllib.parse.unquote(urllib.parse.urlsplit(self.path).path[1:]).partition("/")
        bucket = self.server.buckets.setdefault(bucket_name, {})
        if self.server.is_down:
            self.send_s3_error(503, "ServiceUnavailable")
        elif not key:
            keys = "".join(f"<Contents><Key>{name}</Key></Contents>" for name in sorted(bucket))
            self.send_reply(
                200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{keys}</ListBucketResult>".encode()
            )
        elif self.command == "PUT":
            self.put_object(bucket, key, body)
        elif self.command == "DELETE":
            bucket.pop(key, None)
            self.send_reply(204)
        elif key not in bucket:
            self.send_s3_error(404, "NoSuchKey")
        elif self.command == "POST":
            self.restore_object(bucket[key], body)
        else:
            self.read_object(bucket[key])

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve_request  # noqa: N815

    def put_object(self, bucket, key, body):
        if self.headers.get("Content-MD5") not in (None, base64.b64encode(hashlib.md5(body).digest()).decode()):
            return self.send_s3_error(400, "BadDigest")
        storage_class = self.headers.get("x-amz-storage-class", "STANDARD")
        bucket[key] = StoredObject(body, storage_class, is_offline=storage_class in GLACIER_CLASSES)
        self.send_reply(200)

    def read_object(self, stored):
        headers = {} if stored.storage_class == "STANDARD" else {"x-amz-storage-class": stored.storage_class}
        if stored.is_restored:
            headers["x-amz-restore"] = 'ongoing-request="false"'
        if stored.is_offline and self.command == "GET":
            return self.send_s3_error(403, "InvalidObjectState", "The object is archived")
        if stored.is_offline and stored.storage_class == "INTELLIGENT_TIERING":
            headers["x-amz-archive-status"] = "ARCHIVE_ACCESS"
        if stored.is_offline and stored.storage_class == "CLOUDTIER":
            # Ceph RGW reports the size of the stub that remains after a transition to its cloud tier.
            headers["Content-Length"] = 0
        if "Range" not in self.headers:
            return self.send_reply(200, stored.content, headers)
        first, _, last = self.headers["Range"].removeprefix("bytes=").partition("-")
        part = stored.content[int(first) : int(last) + 1 if last else None]
        headers["Content-Range"] = f"bytes {first}-{int(first) + len(part) - 1}/{len(stored.content)}"
        self.send_reply(206, part, headers)

    def restore_object(self, stored, request):
        """A valid request takes effect at once."""
        if stored.storage_class == "STANDARD":
            return self.send_s3_error(403, "InvalidObjectState", "The object is not archived")
        if stored.storage_class == "INTELLIGENT_TIERING" and b"<Days>" in request:
            return self.send_s3_error(400, "InvalidArgument", "Days is not allowed for this storage class")
        if stored.storage_class in GLACIER_CLASSES and b"<Days>" not in request:
            return self.send_s3_error(400, "MalformedXML", "Days is required for this storage class")
        if stored.storage_class == "DEEP_ARCHIVE" and b"Expedited" in request:
            return self.send_s3_error(400, "InvalidArgument", "This storage class has no Expedited tier")
        stored.is_offline, stored.is_restored = False, True
        self.send_reply(202)


class TieredServer(http.server.ThreadingHTTPServer):
    request_queue_size = 512

    def __init__(self, credentials_path):
        super().__init__(("127.0.0.1", 0), TieredHandler)
        self.buckets = {}
        self.is_down = False
        self.credentials_path = credentials_path
        self.write_credentials("first")

    def handle_error(self, _request, _address):
        """A killed node resets its connections."""

    def write_credentials(self, name):
        new_path = self.credentials_path.with_suffix(".new")
        new_path.write_text(f"[default]\naws_access_key_id = dummy-{name}\naws_secret_access_key = dummy-{name}\n")
        new_path.rename(self.credentials_path)

    def transition_objects(self, storage_class, suffix):
        """Acts as a lifecycle rule on the objects whose keys end with `suffix`."""
        objects = [stored for bucket in self.buckets.values() for key, stored in bucket.items() if key.endswith(suffix)]
        assert objects, f"no key ends with {suffix}"
        for stored in objects:
            stored.storage_class, stored.is_offline = storage_class, True


@contextlib.contextmanager
def attach_tiered_server(cluster):
    """Makes a new TieredServer the back end of the stopped `cluster`."""
    with TieredServer(cluster.scratch_directory / "credentials") as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        endpoint = f"http://127.0.0.1:{server.server_port}"
        cluster.options |= {"archive_s3_endpoint": endpoint, "archive_s3_credentials": server.credentials_path}
        try:
            yield server
        finally:
            server.shutdown()
