"""A node of the framed protocol whose responses a test controls."""

import asyncio
import contextlib

from qcommit.v1 import sessions_pb2 as pb

MAGIC = b"\xc8QC1"


def encode_frame(**fields):
    data = pb.ResponseBatch(**fields).SerializeToString()
    return len(data).to_bytes(4, "little") + data


async def read_frame(reader):
    return await reader.readexactly(int.from_bytes(await reader.readexactly(4), "little"))


class MockNode:
    """Leads every partition. The test receives each commit from `requests` and answers it."""

    def __init__(self):
        self.requests = asyncio.Queue()
        self.preceding_commit_ids = []
        # Another node to name in the partition map.
        self.leader_address = None
        # Each accepted connection's writer, with the task that serves it.
        self.connections = {}

    async def __aenter__(self):
        self.server = await asyncio.start_server(self.serve_connection, "127.0.0.1", 0)
        self.address = f"127.0.0.1:{self.server.sockets[0].getsockname()[1]}"
        return self

    async def __aexit__(self, *exception_info):
        self.server.close()
        for writer in self.connections:
            writer.close()
        await self.wait_until_disconnected()

    async def wait_until_disconnected(self):
        await asyncio.wait_for(asyncio.gather(*self.connections.values()), 30)

    async def serve_connection(self, reader, writer):
        self.connections[writer] = asyncio.current_task()
        with contextlib.closing(writer), contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
            assert await reader.readexactly(len(MAGIC)) == MAGIC
            if pb.Hello.FromString(await read_frame(reader)).address not in ("", self.address):
                await self.send_data(writer, MAGIC + encode_frame(error=pb.Error(code=pb.ERROR_CODE_UNAVAILABLE)))
                return
            address = self.leader_address or self.address
            route = pb.Route(last_hash=2**64 - 1, addresses=[address], leader_address=address)
            await self.send_data(writer, MAGIC + encode_frame(routes=pb.Routes(routes=[route])))
            while True:
                responses = []
                for request in pb.RequestBatch.FromString(await read_frame(reader)).requests:
                    if self.is_commit(request):
                        self.receive_commit(writer, request)
                    else:
                        responses.append(pb.Response(id=request.id, **self.answer_query(request)))
                await self.send_data(writer, encode_frame(responses=responses))

    async def send_data(self, writer, data):
        writer.write(data)

    def is_commit(self, request):
        return request.HasField("commit")

    def receive_commit(self, writer, request):
        self.requests.put_nowait((writer, request))

    def answer_query(self, request):
        if request.HasField("read"):
            return {"error": pb.Error(code=pb.ERROR_CODE_DATA_LOSS)}
        return {"stat": pb.StatResponse(version=7)}

    async def answer_commit(self, code=None, version=0, **details):
        writer, request = await asyncio.wait_for(self.requests.get(), 30)
        self.preceding_commit_ids.append(list(request.preceding_commit_ids))
        if code is None:
            response = pb.Response(id=request.id, commit=pb.CommitResponse(version=version))
        else:
            response = pb.Response(id=request.id, error=pb.Error(code=f"ERROR_CODE_{code}", **details))
        writer.write(encode_frame(responses=[response]))
        return request.commit
