import qcommit


class InterceptingClient(qcommit.AsyncClient):
    """Runs `action` before its commit number `commit_index`."""

    def __init__(self, endpoints, commit_index, action):
        super().__init__(endpoints)
        self.remaining_count = commit_index
        self.action = action

    async def commit(self, *args, **kwargs):
        self.remaining_count -= 1
        if self.remaining_count == -1:
            await self.action()
        return await super().commit(*args, **kwargs)
