import qcommit
from qcommit._router import Router


async def test_fallback_addresses_follow_failed_gateways(endpoints, session_id, monkeypatch):
    apply_map = Router._apply_map

    def add_failed_gateway(router, routes):
        for route in routes.routes:
            route.fallback_addresses[:] = route.addresses
            route.addresses[:], route.leader_address = ["127.0.0.1:0"], ""
        apply_map(router, routes)

    monkeypatch.setattr(Router, "_apply_map", add_failed_gateway)
    async with qcommit.AsyncClient(endpoints) as client:
        assert (await client.commit(session_id, [b"a"])).next_index == 1
