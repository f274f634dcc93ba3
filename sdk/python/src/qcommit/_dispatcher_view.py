"""A dispatcher as one token uses it."""

from collections.abc import Awaitable

from ._call import Call
from ._dispatcher import Dispatcher
from .v1 import sessions_pb2 as pb


class DispatcherView:
    """Gives `token` to each call. An empty one stands for the token of the connections."""

    def __init__(self, dispatcher: Dispatcher, token: str) -> None:
        self.loop, self.router, self.cancel_call = dispatcher.loop, dispatcher.router, dispatcher.cancel_call
        self._dispatcher, self._token = dispatcher, token

    def execute_call(self, call: Call) -> Awaitable[pb.Response]:
        if self._token:
            call.set_token(self._token)
        return self._dispatcher.execute_call(call)

    def submit_call(self, call: Call) -> None:
        if self._token:
            call.set_token(self._token)
        self._dispatcher.submit_call(call)
