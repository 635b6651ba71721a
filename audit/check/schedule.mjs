// Runs jobs side by side within a number of cores, longest first. Each has a network namespace and a temporary folder of its own.
import { spawn, spawnSync } from "node:child_process";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";

const HUNG_MS = 30 * 60_000;
const isolated = (command) => ["unshare", ["--net", "bash", "-c", `ip link set lo up && set -e && ${command}`]];
const groups = new Set();

function signalGroup(pid, signal) {
  try {
    process.kill(-pid, signal);
  } catch {} // The group is usually empty.
}

// runJob leaves NAME.log in the form that runs.mjs reads. What a failed job wrote to $OUT stays beside it.
async function runJob(job, base, commit) {
  const scratch = fs.mkdtempSync(path.join(os.tmpdir(), "audit-"));
  const log = fs.openSync(`${base}.log`, "ax");
  const facts = { name: job.name, command: job.command, seed: job.seed, commit };
  fs.writeSync(log, `${JSON.stringify(facts)}\n`);
  const env = { ...process.env, TMPDIR: scratch, OUT: path.resolve(base), HALYARD_RUNTIME_DIR: "runtime", CI: "true" };
  env.GOFLAGS = `${env.GOFLAGS ?? ""} -p=${Math.ceil(job.cores)}`; // or one build would take every core from the jobs beside it
  const child = spawn(...isolated(job.command), { env, stdio: ["ignore", log, log], detached: true });
  groups.add(child.pid);
  const timer = setTimeout(() => signalGroup(child.pid, "SIGTERM"), HUNG_MS);
  const status = await new Promise((resolve) => child.on("exit", (code) => resolve(code ?? 128)));
  clearTimeout(timer);
  signalGroup(child.pid, "SIGKILL");
  groups.delete(child.pid);
  fs.writeSync(log, `\nexit ${status}\n`);
  fs.closeSync(log);
  for (const folder of status ? [scratch] : [scratch, base])
    await fs.promises.rm(folder, { recursive: true, force: true, maxRetries: 10 });
  return status;
}

// runAll passes over a job that has a log in `out`, so that no failure is replaced by a later try.
export async function runAll(jobs, { cores, out, commit }) {
  if (spawnSync(...isolated("true")).status !== 0) throw new Error("this needs Linux, root, bash, unshare and ip");
  for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"])
    process.on(signal, () => {
      for (const pid of groups) signalGroup(pid, "SIGTERM");
      process.exit(130);
    });
  fs.mkdirSync(out, { recursive: true });
  const baseOf = (job) => path.join(out, job.name.replace(/[ /]/g, "-"));
  const waiting = jobs.filter((job) => !fs.existsSync(`${baseOf(job)}.log`)).sort((a, b) => b.seconds - a.seconds);
  console.log(`${waiting.length} jobs to run on ${cores} cores, and ${jobs.length - waiting.length} that ${out} has already`);

  const running = new Set();
  let free = cores;
  while (waiting.length || running.size) {
    const next = waiting.findIndex((job) => job.cores <= free);
    if (next < 0) {
      await Promise.race(running);
      continue;
    }
    const [job] = waiting.splice(next, 1);
    const began = Date.now();
    free -= job.cores;
    const ended = runJob(job, baseOf(job), commit).then((status) => {
      free += job.cores;
      running.delete(ended);
      console.log(`${status ? "FAIL" : "ok  "} ${job.name} (${Math.round((Date.now() - began) / 1000)} s)`);
    });
    running.add(ended);
  }
}
