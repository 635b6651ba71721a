// Every job of the check. Its name begins with its rig. Its cores and seconds are estimates, by which jobs are scheduled.
import { execFileSync } from "node:child_process";
import crypto from "node:crypto";
import fs from "node:fs";
import path from "node:path";
import { SCHEDULES } from "../storm/schedules.mjs";
import { BRIEF, SUITES } from "./evidence.mjs";

// Each storm has one bout of each schedule that it lists.
const STORMS = {
  processes: ["within,hasty,beyond,halts,frenzy", "--observers 2 --delay 20 --sync-after 32"],
  books: ["blackout,bookless,bookless,books,term", "--observers 1 --delay 10"],
  stores: ["rolling,rolling,crashloop,damage,damage,store", "--local-blocks 64 --sync-after 32 --delay 10"],
  absences: ["long,outage", "--observers 1 --sync-after 32"],
  charters: ["seats,boundaries,decrees,decrees,fees", "--observers 1 --delay 10 --sync-after 32"],
  founders: ["founders", "--observers 1"],
  power: ["resize,power,power,flicker", "--delay 10"],
  records: ["signers,signers,records,reboot,reboot", "--keep-blocks 64 --sync-after 32"],
  observers: ["observers,observers,observers,races,splits", "--observers 3 --delay 20"],
  rollout: ["rollout,within", "--observers 1"],
  links: ["links,ports,ports,flap,lag,stutter", "--validators 7 --funding"],
  backups: ["snapshot,rollback,survivor,restores,ruin", "--observers 1 --volumes"],
  disks: ["full,full,hang,eio", "--delay 10"],
  forgery: ["forgery", ""],
  lies: ["forgeries,lies,lies,betrayal,betrayal", "--delay 10"],
  pay: ["pay,mute", ""],
  "50ms": ["within,blackout,hasty", "--round-trip 1ms"],
  "125ms": ["within,beyond,rolling", "--round-trip 80ms --delay 40"],
};

// Each has its cores and seconds.
const PROBES = {
  ordering: [1.5, 360],
  vaults: [1.5, 400],
  "dead-orders": [2, 240],
  "mass-bankruptcy": [2, 150],
  "exit-status": [2, 160],
  crumbs: [2, 90],
  rollback: [1, 120],
  backstop: [1, 70],
  "second-mark": [1, 100],
  "lost-past": [1, 120],
  formats: [1, 30],
  founding: [1, 40],
  screen: [1.5, 30],
  requotes: [1, 50],
  "held-stops": [1, 45],
  "late-cancels": [1, 45],
  overtaken: [1, 30],
  mainnet: [1, 40],
  custodians: [1, 30],
  move: [1, 40],
  newcomer: [1, 40],
  "unsafe-decrees": [1, 60],
  settlement: [1, 60],
};

const LAB = {
  sixty: ["audit/sixty", "--validators 60 --scale 0.005", 24, 260],
  "ten-minutes": ["audit/ten-minutes", "", 2.5, 700],
  "changing-network": ["changing-network", "--validators 7 --scale 0.01", 2.5, 680],
  relapses: ["audit/relapses", "--validators 10 --scale 0.01 --variety 2", 3.5, 300],
  observers: ["audit/observers", "--validators 10 --scale 0.005", 3.5, 300],
  bankruptcies: ["audit/restarts-in-a-crash", "", 2.5, 150],
  "bad-chunks": ["audit/bad-chunks", "", 2.5, 230],
  "old-book": ["audit/old-book", "", 1, 100],
  overload: ["overload", "", 3, 100],
};

// seedOf gives each job a seed of its own, whichever others are run.
const seedOf = (seed, name) => crypto.createHash("sha256").update(`${seed} ${name}`).digest().readUInt32BE() % 1e6;

function storms() {
  const dealt = Object.values(STORMS).flatMap(([schedules]) => schedules.split(","));
  const missing = Object.keys(SCHEDULES).filter((name) => name !== "calm" && !dealt.includes(name));
  if (missing.length) throw new Error(`audit/check/plan.mjs has no storm of ${missing}`);
  const storm = "node audit/storm/storm.mjs";
  const nextRelease = `export HALYARD_NEXT=$TMPDIR/next; go run ./lab/sim/builder -stock -command ./cmd/halyard -patch audit/storm/testdata/next-protocol.patch -o $HALYARD_NEXT; `;
  const jobs = Object.entries(STORMS).map(([name, [schedules, flags]]) => ({
    name: `storm ${name}`,
    cores: /--observers [23]|--validators/.test(flags) || name === "50ms" ? 2 : 1.5,
    seconds: name === "forgery" ? 70 : 220,
    command: (seed) =>
      `${name === "rollout" ? nextRelease : ""}${storm} --schedule ${schedules} --rounds 1 ${flags} --seed ${seed} --out $OUT`,
  }));
  // The controls spoil the record of a calm run, and require that each change is noticed.
  const calm = (seed) =>
    `${storm} --schedule calm --seconds 60 --observers 1 --seed ${seed} --out $OUT; ${storm} --controls $OUT/record.bin`;
  return [...jobs, { name: "storm controls", cores: 1.5, seconds: 1000, command: calm }];
}

const probes = () =>
  Object.entries(PROBES).map(([name, [cores, seconds]]) => ({
    name: `probe ${name}`,
    cores,
    seconds,
    command: (seed) => `node audit/storm/probe.mjs ${name} ${seed}`,
  }));

const labRuns = () =>
  Object.entries(LAB).map(([name, [file, flags, cores, seconds]]) => ({
    name: `lab ${name}`,
    cores,
    seconds,
    command: (seed) => `bin/halyard-lab run workloads/${file}.toml ${flags} --seed ${seed} --out $OUT`,
  }));

// Each of the brief's promises has bugs planted in real validators, which the lab's checker must catch.
const planted = () =>
  BRIEF.map(({ bugs }, i) => ({
    name: `planted ${i + 1}`,
    cores: 2,
    seconds: 100 * bugs.length,
    command: `go test ./lab/judge/planted -count 1 -timeout 25m -parallel 1 -v -run TheCheckerCatches -bugs '^(${bugs.join("|")})$'`,
  }));

// goTests has a job for each package with tests that promises name. They run without the race detector.
function goTests(promises) {
  const named = new Set(promises.flatMap((p) => p.tests));
  const packages = new Map();
  for (const line of execFileSync("grep", [
    "-roE",
    "--include=*_test.go",
    "--exclude-dir=node_modules",
    "--exclude-dir=out",
    "^func Test\\w+",
  ])
    .toString()
    .trim()
    .split("\n")) {
    const [file, test] = line.split(":func ");
    if (named.has(test)) packages.set(path.dirname(file), [...(packages.get(path.dirname(file)) ?? []), test]);
  }
  return Array.from(packages, ([folder, tests]) => {
    const sources = fs.readdirSync(folder).filter((name) => name.endsWith("_test.go"));
    const isSimulated = sources.some((name) => fs.readFileSync(path.join(folder, name), "utf8").includes('/lab/sim/simtest"'));
    const steps = [
      "export HALYARD=$PWD/bin/halyard HALYARD_CONTRACTS=$PWD/contracts",
      isSimulated && "export HALYARD_SIMULATED_BINARY=$TMPDIR/simulated",
      isSimulated && `go run ./lab/sim/builder -tests -command ./${folder} -o $HALYARD_SIMULATED_BINARY`,
      `go test ./${folder} -count 1 -vet=off -timeout 25m -parallel 3 -v -run '^(${tests.join("|")})$'`,
    ];
    const isOfProcesses = /^(cmd\/halyard(-lab)?|internal\/node(\/seats)?|lab\/crossing)$/.test(folder);
    return {
      name: `tests ${folder}`,
      cores: isOfProcesses ? 2 : 1,
      seconds: isOfProcesses ? 20 * tests.length : 20,
      command: steps.filter(Boolean).join("; "),
    };
  });
}

const suites = () =>
  Object.entries(SUITES).map(([folder, script]) => ({
    name: `suite ${folder}`,
    cores: 2,
    seconds: folder === "web" ? 250 : 60,
    command: `npm --prefix ${folder} run ${script}`,
  }));

export function plan(seed, promises) {
  return [...storms(), ...probes(), ...labRuns(), ...planted(), ...goTests(promises), ...suites()].map((job) => {
    if (typeof job.command === "string") return job;
    const own = seedOf(seed, job.name);
    return { ...job, seed: own, command: job.command(own).replace(/ +/g, " ") };
  });
}
