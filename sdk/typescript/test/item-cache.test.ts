import { expect, onTestFinished, test, vi } from "vitest";
import { decodeItem } from "../src/agent-items.js";
import { ItemCache } from "../src/item-cache.js";

function createPage(firstIndex: number, texts: string[]) {
  const messages = texts.map((text) => Buffer.from(text));
  return { messages, firstIndex, nextIndex: firstIndex + texts.length, version: 1, rewriteVersion: 1, hasMore: false };
}

/** Overwrites every nested property and element. */
function overwriteValue(value: unknown): void {
  if (typeof value !== "object" || value === null) return;
  for (const [key, property] of Object.entries(value)) {
    overwriteValue(property);
    Reflect.set(value, key, 0);
  }
}

test("returns new items through appends, replacements and trims, although the caller modifies them", () => {
  const texts = ['{"a":[{"b":1},null]}', '{"c":{"$qcommit_base64":"AQI="}}', "text", '{"__proto__":{"d":1}}'];
  const pages = [
    ...[1, 2, 3].map(() => createPage(0, texts)),
    createPage(0, [...texts, "{}"]),
    createPage(0, texts.with(0, '{"a":[{"b":2},null]}')),
    createPage(1, texts.slice(1)),
    createPage(0, texts.toReversed()),
    createPage(0, []),
  ];
  const cache = new ItemCache();
  for (const page of pages) {
    const items = cache.decodePage(page);
    expect(items).toStrictEqual(page.messages.map(decodeItem));
    overwriteValue(items);
  }
});

test("parses only the new messages", () => {
  const cache = new ItemCache();
  for (let count = 0; count < 2; count++) cache.decodePage(createPage(0, ['{"a":1}', '{"b":2}']));
  const parseSpy = vi.spyOn(JSON, "parse");
  onTestFinished(() => parseSpy.mockRestore());
  cache.decodePage(createPage(1, ['{"b":2}', '{"c":3}']));
  expect(parseSpy.mock.calls).toEqual([['{"c":3}']]);
});

test("returns an item that is nested too deeply to copy", () => {
  const page = createPage(0, [`{"a":${"[".repeat(100_000)}${"]".repeat(100_000)}}`]);
  const cache = new ItemCache();
  for (let count = 0; count < 3; count++) expect(Object.keys(cache.decodePage(page)[0] ?? {})).toEqual(["a"]);
});
