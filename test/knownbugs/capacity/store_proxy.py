"""A cluster in which each node reaches the store through its own TCP proxy."""

import asyncio

from storage_cluster import *

IS_CONTROL = "--control" in sys.argv


def get_variant(*names):
    return sys.argv[sys.argv.index("--variant") + 1] if "--variant" in sys.argv else names[0]


class StoreProxy:
    """upload_rate limits the bytes per second to the store. A request above max_request_size bytes is never answered."""

    def __init__(self, target_port):
        self.port, self.target_port, self.is_down = allocate_ports(1)[0], target_port, False
        self.upload_rate, self.max_request_size, self.next_send_time = None, None, 0
        threading.Thread(target=lambda: asyncio.run(self.serve_connections()), daemon=True).start()

    async def handle_connection(self, client_reader, client_writer):
        request_size = 0

        async def copy_stream(reader, writer, is_upload):
            nonlocal request_size
            try:
                while (data := await reader.read(1 << 14 if self.upload_rate else 1 << 18)) and not self.is_down:
                    request_size = request_size + len(data) if is_upload else 0
                    if self.max_request_size and request_size > self.max_request_size:
                        continue
                    if is_upload and (rate := self.upload_rate):
                        self.next_send_time = max(self.next_send_time, time.monotonic()) + len(data) / rate
                        await asyncio.sleep(self.next_send_time - time.monotonic())
                    writer.write(data)
                    await writer.drain()
            except OSError:
                pass
            writer.close()

        try:
            store_reader, store_writer = await asyncio.open_connection("127.0.0.1", self.target_port)
        except OSError:
            return client_writer.close()
        await asyncio.gather(
            copy_stream(client_reader, store_writer, True), copy_stream(store_reader, client_writer, False)
        )

    async def serve_connections(self):
        await (await asyncio.start_server(self.handle_connection, "127.0.0.1", self.port)).serve_forever()


class ProxiedCluster(Cluster):
    def __init__(self, **options):
        super().__init__(**options)
        self.proxies = [StoreProxy(self.store_port) for _ in range(self.node_count)]

    def start_node(self, index, extra_flags=()):
        self.node_store_url = f"s3://qcommit?endpoint=http://127.0.0.1:{self.proxies[index].port}"
        super().start_node(index, extra_flags)
