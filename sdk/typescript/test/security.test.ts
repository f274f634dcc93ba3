import { expect, onTestFinished, test } from "vitest";
import { PermissionDeniedError, QcommitClient, UnauthenticatedError } from "../src/index.js";
import { useSecuredCluster } from "./secured-cluster.js";

const options = useSecuredCluster();

test("serves a token's prefix over TLS and refuses other sessions", async () => {
  const client = await QcommitClient.connect({ ...options, connectTimeoutMs: 30_000 });
  onTestFinished(() => client.close());
  await expect(client.commit("other/chat", ["a"])).rejects.toBeInstanceOf(PermissionDeniedError);
  await client.commit("tenant/chat", ["a"]);
  expect((await client.list({ prefix: "tenant/" })).sessions).toMatchObject([{ sessionId: "tenant/chat" }]);
  await expect(client.list()).rejects.toBeInstanceOf(PermissionDeniedError);
});

test("fails to connect without the token or the certificate authority", async () => {
  await expect(QcommitClient.connect({ ...options, token: undefined })).rejects.toBeInstanceOf(UnauthenticatedError);
  await expect(QcommitClient.connect({ ...options, tls: {}, connectTimeoutMs: 2000 })).rejects.toThrow("certificate");
});

test("refuses a certificate that does not name the endpoint's IP address", async () => {
  const { port } = new URL(`tcp://${options.endpoints[0] ?? ""}`);
  const endpoints = [`[::ffff:127.0.0.1]:${port}`];
  await expect(QcommitClient.connect({ ...options, endpoints, connectTimeoutMs: 2000 })).rejects.toThrow("certificate");
});

test("names the TLS setting if a client without TLS reaches a node with it", async () => {
  const connecting = QcommitClient.connect({ endpoints: options.endpoints, connectTimeoutMs: 2000 });
  await expect(connecting).rejects.toThrow("another TLS setting");
});

test("transfers a commit and a page of many TLS records", async () => {
  const client = await QcommitClient.connect({ ...options, connectTimeoutMs: 30_000 });
  onTestFinished(() => client.close());
  const messages = Array.from({ length: 300 }, (_, index) => String(index).repeat(index === 0 ? 1 << 20 : 500));
  await Promise.all(messages.map((message) => client.commit("tenant/large", [message])));
  expect((await client.readAll("tenant/large")).messages.map(String)).toEqual(messages);
});
