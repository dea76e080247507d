"""An S3 server on loopback as a cluster's back end, behind a proxy that injects faults."""

import collections
import contextlib
import http.client
import http.server
import itertools
import json
import re
import socket
import subprocess
import threading
import urllib.parse
import urllib.request

import pytest

from support.waiting import wait_until

# Only the servers that a test starts know these.
ACCESS_KEY_ID = "firn-test-key"
SECRET_ACCESS_KEY = "firn-test-secret"
BUCKET_NAMES = ("archive-0", "archive-1", "archive-2", "archive-3", "site")
SLOW_DOWN_BODY = b"<Error><Code>SlowDown</Code><Message>Injected.</Message></Error>"
RESTORE_SECONDS = 2


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def create_certificate(directory, name, *arguments):
    """Returns the path of the certificate NAME.crt, whose key is NAME.key. `arguments` are for `openssl req`."""
    command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc"]
    command += ["-subj", f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.crt", *arguments]
    subprocess.run(command, cwd=directory, check=True, capture_output=True)
    return directory / f"{name}.crt"


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    """Keeps the Host header, which the signature covers."""

    protocol_version = "HTTP/1.1"

    def log_message(self, *_arguments):
        pass

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        fault = next(self.server.faults)
        self.server.fault_counts[fault] += 1
        if fault == "slow_down":
            return self.send_reply(503, [("Content-Length", len(SLOW_DOWN_BODY))], SLOW_DOWN_BODY)
        headers = {name: value for name, value in self.headers.items() if name != "Expect"}
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.server.target_port)) as connection:
            connection.request(self.command, self.path, body, headers)
            response = connection.getresponse()
            content = response.read()
        self.server.requests.append((self.command, self.path, response.status))
        dropped_names = {"transfer-encoding", "connection"} | ({"content-length"} if self.command != "HEAD" else set())
        reply_headers = [header for header in response.getheaders() if header[0].lower() not in dropped_names]
        # Without a length, the end of the connection looks like the end of the body.
        if self.command != "HEAD" and fault != "short_body_without_length":
            reply_headers.append(("Content-Length", len(content)))
        self.close_connection = fault is not None
        if fault != "lost_reply":
            self.send_reply(response.status, reply_headers, content[: len(content) // 2] if fault else content)

    def send_reply(self, status, headers, content):
        self.send_response_only(status)
        for name, value in headers:
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else content)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request  # noqa: N815


class FaultProxy(http.server.ThreadingHTTPServer):
    request_queue_size = 512

    def __init__(self, target_port):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.target_port = target_port
        self.faults = itertools.repeat(None)
        self.fault_counts = collections.Counter()
        self.requests = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, _request, _address):
        """A killed node resets its connections."""


class S3Backend:
    """`kind` is minio, which checks signatures and checksums, moto, which emulates recalls, or minio-tls (no proxy)."""

    def __init__(self, directory, kind, program_directory):
        if not (program_directory / "minio").exists():
            pytest.skip(f"{program_directory} has no S3 servers; scripts/test installs them with micromamba or conda")
        directory.mkdir()
        self._port = find_free_port()
        self._url = f"{'https' if kind == 'minio-tls' else 'http'}://127.0.0.1:{self._port}"
        self._ca_path = None
        if kind == "minio-tls":
            self._ca_path = create_certificate(directory, "authority")
            (certificates := directory / ".minio/certs").mkdir(parents=True)
            signer = ("-CA", self._ca_path, "-CAkey", self._ca_path.with_suffix(".key"))
            create_certificate(certificates, "public", *signer, "-addext", "subjectAltName=IP:127.0.0.1")
            (certificates / "public.key").rename(certificates / "private.key")
        if kind != "moto":
            command = [program_directory / "minio", "server", "--quiet", f"--address=127.0.0.1:{self._port}", "data"]
        else:
            command = [program_directory / "moto_server", "--host=127.0.0.1", f"--port={self._port}"]
        environment = {
            "PATH": f"{program_directory}:/usr/bin:/bin",
            "HOME": directory,
            "AWS_EC2_METADATA_DISABLED": "true",
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "MINIO_CALLHOME_ENABLE": "off",
            "MINIO_ROOT_USER": ACCESS_KEY_ID,
            "MINIO_ROOT_PASSWORD": SECRET_ACCESS_KEY,
        }
        with (directory / "server.log").open("w") as log:
            self._server = subprocess.Popen(command, cwd=directory, env=environment, stdout=log, stderr=log)
        self.proxy = FaultProxy(self._port)
        self.credentials_path = directory / "credentials"
        self.credentials_path.write_text(
            f"[default]\naws_access_key_id = {ACCESS_KEY_ID}\naws_secret_access_key = {SECRET_ACCESS_KEY}\n"
        )
        endpoint = f"http://127.0.0.1:{self.proxy.server_port}"
        self.options = {"archive_s3_endpoint": endpoint, "archive_s3_credentials": self.credentials_path}
        self.options["archive_s3_import_bucket"] = "site"
        if self._ca_path:
            self.options |= {"archive_s3_endpoint": self._url, "archive_s3_ca": self._ca_path}

    def create_buckets(self):
        for name in BUCKET_NAMES:
            wait_until(lambda name=name: self._send_request("PUT", name).returncode == 0, "the S3 server", 90, 0.25)

    def delay_restores(self):
        """Only for moto."""
        rule = {"model_name": "s3::keyrestore", "transition": {"progression": "time", "seconds": RESTORE_SECONDS}}
        url = f"http://127.0.0.1:{self._port}/moto-api/state-manager/set-transition"
        request = urllib.request.Request(url, json.dumps(rule).encode(), {"Content-Type": "application/json"})
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).close()

    def close(self):
        self.proxy.shutdown()
        self.proxy.server_close()
        self._server.kill()
        self._server.wait()

    def _send_request(self, method, path, *arguments):
        command = ["curl", "--silent", "--fail", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3"]
        command += [
            "--user",
            f"{ACCESS_KEY_ID}:{SECRET_ACCESS_KEY}",
            "--header",
            "x-amz-content-sha256: UNSIGNED-PAYLOAD",
        ]
        command += ["--cacert", self._ca_path] if self._ca_path else []
        command += [*arguments, "--request", method, f"{self._url}/{urllib.parse.quote(path)}"]
        return subprocess.run(command, capture_output=True, text=True)

    def list_objects(self, node_name):
        result = self._send_request("GET", node_name)
        result.check_returncode()
        return re.findall("<Key>(.*?)</Key>", result.stdout)

    def remove_object(self, node_name, name):
        self._send_request("DELETE", f"{node_name}/{name}").check_returncode()

    def put_site_object(self, key, content, *arguments):
        path = self.credentials_path.with_name("object")
        path.write_bytes(content)
        self._send_request("PUT", f"site/{key}", "--upload-file", path, *arguments).check_returncode()

    def remove_site_object(self, key):
        self.remove_object("site", key)

    def count_site_objects(self):
        return len(self.list_objects("site"))

    def expire_restore(self, node_name, name):
        """Replaces a restored object by an archived one with the same bytes."""
        path = self.credentials_path.with_name("object")
        self._send_request("GET", f"{node_name}/{name}", "--output", path).check_returncode()
        arguments = ("--upload-file", path, "--header", "x-amz-storage-class: DEEP_ARCHIVE")
        self._send_request("PUT", f"{node_name}/{name}", *arguments).check_returncode()

    def count_volume_downloads(self):
        requests = self.proxy.requests
        return sum(method == "GET" and path.endswith(".volume") and status != 404 for method, path, status in requests)

    @contextlib.contextmanager
    def inject_faults(self, faults):
        """Each request takes the next of `faults`, which has None and the names in ProxyHandler."""
        self.proxy.faults = faults
        yield
        self.proxy.faults = itertools.repeat(None)

    def fail_all_calls(self):
        return self.inject_faults(itertools.repeat("slow_down"))
