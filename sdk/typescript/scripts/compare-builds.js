// Times builds of the SDK alternately against a running cluster, each run in a new process.
// Usage: taskset -c CORE node scripts/compare-builds.js --endpoints LIST [--cases REGEXP] [--rounds N] DIST...
import { execFileSync } from "node:child_process";
import { join, resolve } from "node:path";
import { parseArgs } from "node:util";

const caseNames = ["start", "lone", "paced", "commits", "many", "hot", "load", "loads", "reloads", "large"];
const options = {
  endpoints: { type: "string" },
  cases: { type: "string", default: "" },
  rounds: { type: "string", default: "3" },
};
const { values, positionals: directories } = parseArgs({ options, allowPositionals: true });

function runCase(directory, caseName) {
  const parameters = [join(import.meta.dirname, "compare-worker.js"), resolve(directory), values.endpoints, caseName];
  return JSON.parse(execFileSync(process.execPath, parameters));
}

for (const caseName of caseNames.filter((name) => name.match(values.cases))) {
  const rounds = Array.from({ length: Number(values.rounds) }, () =>
    directories.map((directory) => runCase(directory, caseName)),
  );
  for (const [index, directory] of directories.entries()) {
    const results = rounds.map((round) => round[index]);
    const formatMetric = (name) => `${name} ${results.map((result) => Number(result[name].toPrecision(3))).join(" ")}`;
    console.log([caseName, directory, ...Object.keys(results[0]).map(formatMetric)].join(" | "));
  }
}
