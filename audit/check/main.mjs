// The whole check of the promises: `make audit`. See ../README.md.
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { parseArgs } from "node:util";
import { plan } from "./plan.mjs";
import { readPromises } from "./promises.mjs";
import { readRuns } from "./runs.mjs";
import { runAll } from "./schedule.mjs";
import { page, verdicts } from "./verdicts.mjs";

const OPTIONS = {
  seed: { type: "string", default: String(Date.now() % 1e6) },
  cores: { type: "string", default: String(os.availableParallelism()) },
  run: { type: "string", default: "" },
  out: { type: "string" },
  list: { type: "boolean" },
  judge: { type: "boolean" },
};

function judge(promises, folders) {
  const runs = folders.flatMap(readRuns);
  const file = path.join(folders[0], "results.md");
  const all = verdicts(promises, runs);
  fs.writeFileSync(file, page(all, runs));
  const failed = runs.filter((run) => run.status !== 0);
  for (const run of failed) console.log(`FAILED: ${run.name}, in ${run.file}`);
  console.log(`${runs.length - failed.length} of ${runs.length} runs passed. ${file} has each promise's verdict.`);
  return failed.length || all.some((v) => v.violations) ? 1 : 0;
}

async function main() {
  const { values: flags, positionals: folders } = parseArgs({ options: OPTIONS, allowPositionals: true });
  const promises = readPromises();
  if (flags.judge && folders.length) return judge(promises, folders);
  if (flags.judge || folders.length) throw new Error("--judge takes the folders of earlier runs, and nothing else does");
  for (const name of ["seed", "cores"]) if (!/^[1-9]\d*$/.test(flags[name])) throw new Error(`--${name} must be 1 or more`);

  const cores = Number(flags.cores);
  const jobs = plan(Number(flags.seed), promises).filter((job) => new RegExp(flags.run).test(job.name));
  if (jobs.length === 0) throw new Error(`no job's name matches "${flags.run}": --list gives them`);
  if (flags.list) {
    for (const job of jobs) console.log(`${job.name} (${job.cores} cores, ${job.seconds} s)\n    ${job.command}`);
    return 0;
  }
  for (const job of jobs.filter((j) => j.cores > cores)) console.log(`NOT RUN: ${job.name} needs ${job.cores} cores`);
  const out = flags.out ?? `out/audit/${flags.seed}`;
  const described = spawnSync("git", ["describe", "--always", "--abbrev=8", "--exclude", "*", "--dirty=+modified"]);
  const fitting = jobs.filter((job) => job.cores <= cores);
  await runAll(fitting, { cores, out, commit: described.stdout?.toString().trim() || "unknown" });
  return judge(promises, [out]);
}

process.exitCode = await main().catch((error) => (console.error(error.message), 2));
