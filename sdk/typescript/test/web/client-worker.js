// A Cloudflare Worker without the flag nodejs_compat.
import { QcommitClient } from "qcommit";
import { runClientScenario } from "./client-scenario.js";

let sharedClient;

export default {
  async fetch(request) {
    const { endpoints, message, timeoutMs } = await request.json();
    if (message === undefined) return Response.json(await runClientScenario(endpoints, "workerd/"));
    sharedClient ??= await QcommitClient.connect({ endpoints });
    return Response.json(await sharedClient.commit("shared", [message], { timeoutMs }).catch(({ code }) => ({ code })));
  },
};
