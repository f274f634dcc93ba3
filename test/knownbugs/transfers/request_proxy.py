"""An HTTP proxy in front of the fake store that can delay or refuse requests."""

import http.client
import http.server
import threading

from harness import allocate_port


class RequestProxy(http.server.ThreadingHTTPServer):
    """select_fault((method, path, body, headers)) returns None to forward a request, "close" or "deny"."""

    daemon_threads, request_queue_size = True, 256

    def __init__(self, store):
        super().__init__(("127.0.0.1", allocate_port()), ProxyHandler)
        self.store_port, self.select_fault, self.delayed_requests = store.port, lambda request: None, []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass

    def delay_first_request(self, is_selected):
        """Closes the connection of the first selected request, and appends that request to delayed_requests."""

        def select_fault(request):
            if not self.delayed_requests and is_selected(*request[:3]):
                self.delayed_requests.append(request)
                return "close"

        self.select_fault = select_fault


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        request = (self.command, self.path, body, dict(self.headers))
        fault = self.server.select_fault(request)
        if fault == "close":
            self.close_connection = True
            return
        status, headers, content = 403, [], b"<Error><Code>AccessDenied</Code><Message>denied</Message></Error>"
        if fault is None:
            connection = http.client.HTTPConnection("127.0.0.1", self.server.store_port, timeout=30)
            connection.request(*request)
            response = connection.getresponse()
            status, headers, content = response.status, response.getheaders(), response.read()
            connection.close()
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() not in ("content-length", "transfer-encoding"):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_POST = do_DELETE = forward_request
