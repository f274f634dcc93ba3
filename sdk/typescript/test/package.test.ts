import { mkdtemp, readdir, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { runFile, useCluster } from "./cluster.js";

const cluster = useCluster();
const packageDirectory = join(import.meta.dirname, "..");

test("runs the README's example with the installed package and no peer dependency", { timeout: 300_000 }, async () => {
  const cwd = await mkdtemp(join(tmpdir(), "qcommit-package-"));
  onTestFinished(() => rm(cwd, { recursive: true, force: true }));
  await runFile("npm", ["pack", "--pack-destination", cwd], { cwd: packageDirectory });
  const archives = (await readdir(cwd)).map((name) => `./${name}`);
  await writeFile(join(cwd, "package.json"), "{}");
  await runFile("npm", ["install", "--prefer-offline", "--no-audit", "--no-fund", ...archives], { cwd });
  const readme = await readFile(join(cwd, "node_modules/qcommit/README.md"), "utf8");
  const example = /```js\n(.*?)```/s.exec(readme)?.[1] ?? "";
  await writeFile(join(cwd, "example.mjs"), example.replace("127.0.0.1:7400", cluster.endpoints[0] ?? ""));
  expect(await runFile(process.execPath, ["example.mjs"], { cwd })).toEqual({ stdout: "user Hello\n", stderr: "" });
});

// npm installs from a git URL only if package.json is in the repository's root.
test("the root package.json describes the same package", async () => {
  const readManifest = async (directory: string) => {
    const manifest = JSON.parse(await readFile(join(directory, "package.json"), "utf8")) as object;
    return { ...manifest, scripts: undefined, prettier: undefined, devDependencies: undefined };
  };
  expect(await readManifest(join(packageDirectory, "../.."))).toEqual(await readManifest(packageDirectory));
});
