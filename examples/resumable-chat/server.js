// Usage: node server.js CLUSTER_JSON [PORT]
// Serves the page, the SDK's build for browsers, and the URLs of the nodes. It takes no part in a turn.
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";

const [clusterPath, port = 8080] = process.argv.slice(2);

async function getResource(path) {
  if (/^\/web(\/[\w-]+)+\.js$/.test(path)) {
    return ["text/javascript", await readFile(new URL(`.${path}`, import.meta.resolve("qcommit")))];
  }
  if (path !== "/endpoints") return ["text/html", await readFile(new URL("index.html", import.meta.url))];
  const { nodes } = JSON.parse(await readFile(clusterPath));
  return ["application/json", JSON.stringify(nodes.map((node) => `http://${node.http_address}`))];
}

createServer((request, response) =>
  getResource(request.url).then(
    ([type, body]) => response.setHeader("Content-Type", type).end(body),
    (error) => response.writeHead(404).end(error.message),
  ),
).listen(Number(port), "127.0.0.1", () => console.log(`Open http://127.0.0.1:${port}`));
