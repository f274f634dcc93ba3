"""An HTTP proxy in front of the fake store."""

import http.client
import http.server
import sys
import threading
import traceback
import urllib.parse


class StoreProxy:
    """Forwards S3 calls to store. If before_call(method, path) returns False, the connection closes without effect.
    after_call(method, path) runs between the store's response and its delivery."""

    def __init__(self, store):
        self.before_call = self.after_call = lambda method, path: True
        proxy = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def forward_request(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                path = urllib.parse.unquote(self.path.split("?")[0]).removeprefix("/qcommit/")
                if proxy.before_call(self.command, path) is False:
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
                self.wfile.write(content)

            do_GET = do_PUT = do_POST = do_HEAD = do_DELETE = forward_request

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 256

            def handle_error(self, request, client_address):
                if not isinstance(sys.exc_info()[1], OSError):
                    traceback.print_exc()

        server = Server(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.port = server.server_address[1]
