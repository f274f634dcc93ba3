"""The fake store, and an HTTP proxy in front of it."""

import http.client
import http.server
import json
import sys
import threading
import time
import traceback
import urllib.parse
import xml.etree.ElementTree

from harness.workspace import allocate_port, send_request, wait_until

CHUNK_SIZE = 1 << 16


class Store:
    def __init__(self, workspace, **faults):
        self.port = allocate_port()
        self.process = workspace.start_process(
            f"store-{self.port}", "fakestore", "--listen", f"127.0.0.1:{self.port}", "--faults", json.dumps(faults)
        )
        wait_until(lambda: send_request(self.port, "GET", "/_fakestore/stats"), 30, "start of the store")

    def get_url(self, prefix, port=None):
        return f"s3://qcommit/{prefix}?endpoint=http://127.0.0.1:{port or self.port}"

    def set_faults(self, **faults):
        status, body = send_request(self.port, "PUT", "/_fakestore/faults", json.dumps(faults))
        assert status < 300, body

    def call_s3(self, method, path, body=None):
        for _ in range(20):
            status, content = send_request(self.port, method, "/qcommit" + path, body)
            if status < 500:
                break
        return status, content

    def get_object(self, key):
        status, content = self.call_s3("GET", "/" + urllib.parse.quote(key))
        return content if status == 200 else None

    def put_object(self, key, content):
        status, response = self.call_s3("PUT", "/" + urllib.parse.quote(key), content)
        assert status == 200, response

    def copy_objects(self, target):
        for key in self.list_keys(""):
            if (content := self.get_object(key)) is not None:
                target.put_object(key, content)

    def list_keys(self, prefix):
        keys = []
        for _ in range(1000):
            query = urllib.parse.urlencode({"list-type": 2, "prefix": prefix, "start-after": keys[-1] if keys else ""})
            root = xml.etree.ElementTree.fromstring(self.call_s3("GET", "?" + query)[1])
            keys += [element.text for element in root.findall(".//{*}Key")]
            if root.find("{*}IsTruncated").text != "true":
                break
        return keys


class StoreProxy:
    """Forwards S3 calls to store. If before_call(method, path) returns False, the connection closes without effect.
    after_call(method, path) runs between the store's response and its delivery. All responses share bytes_per_second.
    A call for which get_error(method, path) returns a status and an S3 error code gets that response instead."""

    def __init__(self, store, bytes_per_second=None):
        bandwidth_lock = threading.Lock()
        self.before_call = self.after_call = lambda method, path: True
        self.get_error = lambda method, path: None
        proxy = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def forward_request(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                path = urllib.parse.unquote(self.path.split("?")[0]).removeprefix("/qcommit/")
                if proxy.before_call(self.command, path) is False:
                    return
                if error := proxy.get_error(self.command, path):
                    self.send_response_only(error[0])
                    self.end_headers()
                    self.wfile.write(f"<Error><Code>{error[1]}</Code></Error>".encode())
                    return
                connection = http.client.HTTPConnection("127.0.0.1", store.port, timeout=30)
                connection.request(self.command, self.path, body, dict(self.headers))
                response = connection.getresponse()
                content = response.read()
                connection.close()
                proxy.after_call(self.command, path)
                self.send_response_only(response.status)
                for name, value in response.getheaders():
                    if name.lower() != "transfer-encoding":
                        self.send_header(name, value)
                self.end_headers()
                for offset in range(0, len(content), CHUNK_SIZE):
                    chunk = content[offset : offset + CHUNK_SIZE]
                    if bytes_per_second:
                        with bandwidth_lock:
                            time.sleep(len(chunk) / bytes_per_second)
                    self.wfile.write(chunk)

            do_GET = do_PUT = do_POST = do_HEAD = do_DELETE = forward_request

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 256

            def handle_error(self, request, client_address):
                if not isinstance(sys.exc_info()[1], OSError):
                    traceback.print_exc()

        server = Server(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.port = server.server_address[1]
