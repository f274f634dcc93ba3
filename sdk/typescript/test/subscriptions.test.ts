import { expect, onTestFinished, test, vi } from "vitest";
import { type ChangePage, HistoryChangedError, UnavailableError, type WatchPage } from "../src/index.js";
import { decodeMessages, isOverFetch, useCluster } from "./cluster.js";

const cluster = useCluster();

/** Returns a function that runs `change`, and returns the page after it. */
function followPages<Page>(pages: AsyncGenerator<Page, void>) {
  onTestFinished(() => pages.return().then(() => undefined));
  return async (change?: () => Promise<unknown>) => (await Promise.all([pages.next(), change?.()]))[0].value as Page;
}

const describePage = (page: WatchPage) => ({
  ...page,
  messages: decodeMessages(page),
  metadata: page.metadata?.toString(),
});

test("delivers each change of the metadata, with its exact bytes", async () => {
  const { client } = cluster;
  const commit = (messages: string[], metadata?: string) => () => client.commit("metadata", messages, { metadata });
  await commit([], '{"a": 1}')();
  const takePage = followPages(client.watch("metadata", { withMetadata: true }));
  expect(describePage(await takePage())).toMatchObject({ messages: [], metadata: '{"a": 1}' });
  expect(describePage(await takePage(commit(["a"], '{"a": 1}')))).toMatchObject({
    messages: ["a"],
    metadata: undefined,
  });
  expect(describePage(await takePage(commit([], "1.0e30")))).toMatchObject({ messages: [], metadata: "1.0e30" });
  expect(describePage(await takePage(commit([], "")))).toMatchObject({ messages: [], metadata: "" });
});

test("delivers a truncation without the earlier messages, also after resuming, and ends with the session", async () => {
  const { client } = cluster;
  await client.commit("turn", ["prompt", "Hel", "lo"]);
  const takePage = followPages(client.watch("turn", { withTruncations: true }));
  const { cursor } = await takePage();
  const removal = await takePage(() => client.commit("turn", [], { truncateFrom: 2 }));
  expect(removal).toMatchObject({ truncated: true, firstIndex: 2, messages: [] });
  const lastPage = { truncated: true, closed: true, firstIndex: 1, messages: [Buffer.from("Hello")] };
  expect(await takePage(() => client.commit("turn", ["Hello"], { truncateFrom: 1, close: true }))).toMatchObject(
    lastPage,
  );
  expect(await takePage()).toBeUndefined();
  const resume = (withTruncations: boolean) =>
    followPages(client.watch("turn", { cursor: removal.cursor, withTruncations }))();
  expect(await resume(true)).toMatchObject(lastPage);
  await expect(resume(false)).rejects.toBeInstanceOf(HistoryChangedError);
  // After two truncations, a node may send more than the changed messages.
  const { firstIndex, messages } = describePage(
    await followPages(client.watch("turn", { cursor, withTruncations: true }))(),
  );
  expect([...["prompt", "Hel", "lo"].slice(0, firstIndex), ...messages]).toEqual(["prompt", "Hello"]);
});

test("reports a delete, an abort and close to a waiting watch", async () => {
  const [client, controller] = [await cluster.connect({ maxInFlightCount: 1 }), new AbortController()];
  const startWatch = async (sessionId: string, signal?: AbortSignal) => {
    const takePage = followPages(client.watch(sessionId, { signal }));
    for (const message of ["a", "b"]) await takePage(() => client.commit(sessionId, [message]));
    return takePage;
  };
  const [deleted, aborted, closed] = [
    await startWatch("x"),
    await startWatch("y", controller.signal),
    await startWatch("z"),
  ];
  await expect(deleted(() => client.delete("x"))).rejects.toBeInstanceOf(HistoryChangedError);
  await expect(aborted(() => Promise.resolve().then(() => controller.abort()))).rejects.toThrow("aborted");
  await expect(closed(() => Promise.resolve().then(() => client.close()))).rejects.toBeInstanceOf(UnavailableError);
});

test("a slow consumer gets whole commits, in order and up to its limit", async () => {
  const { client } = cluster;
  await client.commit("slow", ["first"]);
  const takePage = followPages(client.watch("slow", { limit: 402 }));
  await takePage();
  await takePage(() => client.commit("slow", ["second"]));
  const expected = Array.from({ length: 402 }, (_, index) => `${index}`.padEnd(index % 100 < 3 ? 40_000 : 3000));
  for (let index = 0; index < expected.length; index += 3)
    await client.commit("slow", expected.slice(index, index + 3));
  const received: string[] = [];
  for (let page; (page = (await takePage()) as WatchPage | undefined);) {
    expect(received.length % 3).toBe(0);
    received.push(...decodeMessages(page));
  }
  expect(received).toEqual(expected.slice(0, 400));
});

test("watches of one session do not share their messages", async () => {
  const { client } = cluster;
  const watches = [0, 1].map(() => followPages(client.watch("shared")));
  for (const message of ["a", "b", "c"]) {
    const [pages] = await Promise.all([
      Promise.all(watches.map((takePage) => takePage())),
      client.commit("shared", [message]),
    ]);
    pages[0]?.messages[0]?.fill("x");
    expect(pages[1]?.messages.map(String)).toEqual([message]);
  }
});

test("watches a prefix, with its deletes, and resumes from a cursor", async () => {
  const { client } = cluster;
  const takeChanges = async (takePage: () => Promise<ChangePage>, count: number) => {
    const pages: ChangePage[] = [];
    while (pages.flatMap(({ changes }) => changes).length < count) pages.push(await takePage());
    return { changes: pages.flatMap(({ changes }) => changes), cursor: pages.at(-1)?.cursor };
  };
  const { version, commitTime: updateTime } = await client.commit("tenant/old", ["a"]);
  const takeAll = followPages(client.watchPrefix("tenant/"));
  const takeNew = followPages(client.watchPrefix("tenant/", { skipExisting: true }));
  const old = { sessionId: "tenant/old", version, updateTime, firstIndex: 0, nextIndex: 1, rewriteVersion: version };
  expect((await takeChanges(takeAll, 1)).changes).toEqual([{ ...old, deleted: false, closed: false }]);
  expect((await takeNew()).changes).toEqual([]);
  await client.commit("tenants", []);
  await client.commit("tenant/new", [], { close: true });
  const { changes, cursor } = await takeChanges(takeNew, 1);
  expect(changes).toMatchObject([{ sessionId: "tenant/new", closed: true }]);
  await client.delete("tenant/old");
  const resumed = await takeChanges(followPages(client.watchPrefix("tenant/", { cursor })), 1);
  expect(resumed.changes).toMatchObject([{ sessionId: "tenant/old", deleted: true }]);
  await expect(client.watchPrefix("tenant/", { cursor: "x" }).next()).rejects.toMatchObject({
    code: "invalid_argument",
  });
});

test("watches continue through a split, a silent leader and a kill", async () => {
  const { client } = cluster;
  const [watcher, controller] = [await cluster.connect(), new AbortController()];
  const [expected, received] = [[] as string[], [] as string[]];
  let changedIndex = 0;
  const watchSession = async () => {
    for await (const page of watcher.watch("faults", { signal: controller.signal }))
      received.push(...decodeMessages(page));
  };
  const watchPrefix = async () => {
    for await (const { changes } of watcher.watchPrefix("faults", { signal: controller.signal })) {
      changedIndex = changes.at(-1)?.nextIndex ?? changedIndex;
    }
  };
  const watches = Promise.allSettled([watchSession(), watchPrefix()]);
  const commitAndWait = async () => {
    for (let count = 0; count < 5; count++)
      await client.commit("faults", [`${expected.push(`${expected.length + 1}`)}`]);
    await vi.waitFor(() => expect([received, changedIndex]).toEqual([expected, expected.length]), { timeout: 30_000 });
  };
  await commitAndWait();
  // An event stream leaves a silent node only after 25 s.
  if (!isOverFetch) await cluster.pauseNodes([await cluster.findLeader()], commitAndWait);
  await cluster.splitPartition("faults");
  await commitAndWait();
  process.kill((await cluster.findLeader()).pid, "SIGKILL");
  await commitAndWait();
  controller.abort();
  expect(await watches).toMatchObject([{ reason: { code: "unavailable" } }, { reason: { code: "unavailable" } }]);
});

test.each(["watch", "watchPrefix"] as const)("%s ends by return and throw while a page is awaited", async (method) => {
  await cluster.client.commit(`idle/${method}`, ["a"]);
  const startIdleWatch = async () => {
    const pages = cluster.client[method](`idle/${method}`);
    await pages.next();
    return { pages, pending: pages.next() };
  };
  const returned = await startIdleWatch();
  expect(await Promise.all([returned.pages.return(), returned.pending])).toMatchObject([
    { done: true },
    { done: true },
  ]);
  const [thrown, reason] = [await startIdleWatch(), new Error("the tab is closed")];
  await expect(thrown.pages.throw(reason)).rejects.toBe(reason);
  expect(await thrown.pending).toMatchObject({ done: true });
});
