// Another worker appends while a replaceItems above 16 MiB is in progress. The items that the replacement removes from
// the history must not remain in the session. --control uses a replacement that fits in one commit.
import { importSdk, isControl, runScenario } from "./harness.mjs";

await runScenario(async (cluster) => {
  const { QcommitSession } = await importSdk("openai-agents");
  const [client, otherClient] = [await cluster.createClient(), await cluster.createClient()];
  const [session, otherSession] = [new QcommitSession(client, "chat"), new QcommitSession(otherClient, "chat")];
  let isReplaced = false;
  const appendItems = async () => {
    for (let index = 0; !isReplaced; index++)
      await otherSession.addItems([{ role: "user", content: `SECRET-${index}` }]);
  };
  const replacement = [{ role: "user", content: "x".repeat(isControl ? 1 << 20 : 20 << 20) }];
  await Promise.all([
    appendItems(),
    session.replaceItems(replacement).finally(() => (isReplaced = true)),
    new Promise((resolve) => setTimeout(resolve, 1500)).then(() => (isReplaced = true)),
  ]);
  const visibleItems = new Set((await session.getItems()).map((item) => JSON.stringify(item)));
  const hiddenItems = (await client.readAll("chat")).messages
    .map(String)
    .filter((text) => text.includes("SECRET-") && !visibleItems.has(text));
  return hiddenItems.map((text) => `getItems omits ${text}, but a read of the session returns it`);
});
