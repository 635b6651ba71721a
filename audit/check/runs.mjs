// Reads what the rigs printed. A log begins with a line of JSON that names its run, and ends with its exit status.
import fs from "node:fs";
import path from "node:path";
import { COUNTED_AS, LAB, THROUGH, WITHIN } from "./evidence.mjs";

const words = (text) => text.split(" ");

function count(run, ids, cases, violations = 0) {
  for (const id of ids) {
    const sum = (run.counts[id] ??= { cases: 0, violations: 0 });
    sum.cases += Number(cases);
    sum.violations += Number(violations);
  }
}

const total = (run, ids, what) => words(ids).reduce((sum, id) => sum + (run.counts[id]?.[what] ?? 0), 0);

// A claim that had no case fails its storm, and breaks no promise.
function storm(run, text) {
  for (const [, id, cases] of text.match(/^cases: .*/m)?.[0].matchAll(/(P\d+) (\d+)/g) ?? []) count(run, [id], cases);
  for (const [, id, rule, times = 1] of text.matchAll(/^BROKEN: (P\d+) (.*?)(?: \((\d+) times\))?$/gm))
    if (rule !== "had no case") count(run, [id], 0, times);
  for (const [id, other] of Object.entries(COUNTED_AS))
    count(run, [id], total(run, other, "cases"), total(run, other, "violations"));
  const bouts = text.match(/^bouts: (.*)/m)?.[1].split(",") ?? [];
  for (const [id, [faults, others]] of Object.entries(THROUGH)) {
    const cases = bouts.filter((bout) => words(faults).includes(bout)).length;
    if (cases) count(run, [id], cases, total(run, others, "violations"));
  }
  run.controls = text.match(/^\d+ of \d+ negative controls caught/m)?.[0];
}

function probe(run, text) {
  for (const [, times, ids, cases] of text.matchAll(
    /^ *[\d.]+ s {2}(?:kept|BROKEN (\d+) times): ((?:[PN]\d+(?:, )?)+): .* \((\d+) cases\)$/gm,
  ))
    count(run, ids.split(", "), cases, times);
}

function lab(run, text) {
  run.checks = {};
  for (const [, name, cases, times = 0] of text.matchAll(/^ {2}(\w+) +(\d+) .* (?:kept|BROKEN (\d+) times)$/gm)) {
    if (!LAB[name]) throw new Error(`audit/check/evidence.mjs has no promise for the lab's check ${name}`);
    run.checks[name] = { cases: Number(cases), violations: Number(times) };
    count(run, words(LAB[name]), cases, times);
  }
  for (const [, quotes] of text.matchAll(/^ {2}cancel race: of (\d+) quotes/gm))
    count(run, ["P104"], quotes, total(run, "P2 P8", "violations"));
  const [, validators, scale, fills] = text.match(/^(\d+) validators, scale ([\d.]+), .* (\d+) fills checked/m) ?? [];
  Object.assign(run, { validators: Number(validators), scale: Number(scale), fills: Number(fills) });
  const report = text.slice(text.indexOf(" fills checked")); // A run on many machines prints its phases before the check too.
  if (/^lab peak\b/.test(run.name) && run.validators >= 60 && run.scale >= 1)
    for (const [, not] of report.matchAll(/: load (NOT )?sustained$/gm)) count(run, ["P105"], 1, not ? 1 : 0);
}

// A test that was skipped has no result.
function tests(run, text) {
  for (const [, result, name] of text.matchAll(/^--- (PASS|FAIL): (Test\w+) /gm)) run.tests[name] = result === "PASS";
}

function planted(run, text) {
  for (const [, result, bug] of text.matchAll(/^ {4}--- (PASS|FAIL): TestTheCheckerCatches\/([\w-]+) /gm))
    run.caught[bug] = result === "PASS";
}

// A suite's files pass or fail together.
const suite = (run) => (run.tests[run.name.replace("suite ", "")] = run.status === 0);

const RIGS = { storm, probe, lab, tests, planted, suite };

// readRun gives a run that did not end the status 128.
export function readRun(text) {
  const facts = JSON.parse(text.slice(0, text.indexOf("\n")));
  const run = { ...facts, status: Number(text.match(/\nexit (\d+)\s*$/)?.[1] ?? 128), counts: {}, tests: {}, caught: {} };
  run.rig = words(run.name)[0];
  RIGS[run.rig](run, text);
  for (const [id, [name, others]] of Object.entries(WITHIN))
    if (name.test(run.name)) count(run, [id], total(run, others, "cases"), total(run, others, "violations"));
  return run;
}

export function readRuns(folder) {
  const files = fs.readdirSync(folder).filter((name) => name.endsWith(".log"));
  return files.sort().map((name) => {
    const file = path.join(folder, name);
    try {
      return { ...readRun(fs.readFileSync(file, "utf8")), file };
    } catch (error) {
      throw new Error(`${file}: ${error.message}`);
    }
  });
}
