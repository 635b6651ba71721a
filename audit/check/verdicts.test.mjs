// Run this from the root of the checkout: node --test audit/check/verdicts.test.mjs
import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";
import { BRIEF, COUNTED_AS, LAB, SUITES, THROUGH, WITHIN } from "./evidence.mjs";
import { plan } from "./plan.mjs";
import { readPromises } from "./promises.mjs";
import { readRun } from "./runs.mjs";
import { page, verdicts } from "./verdicts.mjs";

const run = (name, text, end = "exit 0") => readRun(`${JSON.stringify({ name, seed: 7, commit: "abc" })}\n${text}\n${end}\n`);

function judge(list, ...runs) {
  const all = verdicts(readPromises(list.map((entry) => `- **${entry.replace(" ", ".** ")}`).join("\n")), runs);
  return Object.fromEntries(all.map((v) => [v.id, `${v.verdict} ${v.cases}`]));
}

test("a storm's counts decide, and a fault's promise rests on the others", () => {
  const storm = run(
    "storm disks",
    "BROKEN: P4 another block (2 times)\n    node 1\nBROKEN: P9 had no case (1 times)\nbouts: full,hang,full\ncases: P4 10, P7 5, P250 3",
    "exit 1",
  );
  assert.deepEqual(judge(["P4 a", "P7 a", "P9 a", "P119 a", "P120 a", "P260 a"], storm), {
    P4: "Broken 10",
    P7: "Held 5",
    P9: "Not checked 0",
    P119: "Broken 2",
    P120: "Not checked 0",
    P260: "Held 3",
  });
  assert.deepEqual(judge(["P4 a"], run("storm x", "BROKEN: P4 fork\n    at 9\nFAILED", "exit 1")), { P4: "Broken 0" });
});

test("a probe counts each promise that its label names, and an open bug breaks one whatever is counted", () => {
  const probe = run("probe x", "   1.0 s  kept: N7, P2: so (3 cases)\n  12.5 s  BROKEN 2 times: P8: no (9 cases)");
  assert.deepEqual(judge(["N7 a", "P8 a", "P2 a\n  **Open:** [bug 67](x)."], probe), {
    N7: "Held 3",
    P8: "Broken 9",
    P2: "Broken 3",
  });
});

test("only a named test that ran and passed counts, and apart", () => {
  const runs = [run("tests x", "--- PASS: TestA (1s)\n--- SKIP: TestB (0s)\n--- FAIL: TestC (1s)"), run("suite web", "")];
  assert.deepEqual(judge(["P1 `TestA`", "P2 `TestB`", "P3 `TestA` `TestC`", "P4 `web/a.ts`", "P5 `compat/a.js`"], ...runs), {
    P1: "Held in a test only 0",
    P2: "Not checked 0",
    P3: "Broken 0",
    P4: "Held in a test only 0",
    P5: "Not checked 0",
  });
});

test("the brief's promises count only on 60 validators, and a run that did not end has failed", () => {
  const lab = (validators, end) =>
    run(
      "lab x",
      `  solvent   12 sides of fills   kept\n  live   4 waits   BROKEN 1 times\n${validators} validators, scale 1, seed 7: 1 violations, 6 fills checked`,
      end,
    );
  const runs = [lab(60), lab(7, ""), run("planted 3", "    --- FAIL: TestTheCheckerCatches/trade-overdraws (1s)")];
  const text = page([], runs);
  for (const part of ["`solvent` 12;", "`live` 4, **broken 1 times**", "`told` **not checked**", "`trade-overdraws` **missed**"])
    assert.ok(text.includes(part), part);
  assert.match(text, /Of 3 runs, 1 failed/);
});

test("the plan and the tables name only what exists", () => {
  const promises = readPromises();
  const ids = promises.map((p) => p.id);
  assert.equal(new Set(ids).size, ids.length);
  for (const id of JSON.stringify([LAB, COUNTED_AS, THROUGH, WITHIN]).match(/\b[PN]\d+/g)) assert.ok(ids.includes(id), id);
  for (const file of promises.flatMap((p) => p.tests).filter((name) => !name.startsWith("Test")))
    assert.ok(fs.existsSync(file) && Object.keys(SUITES).some((folder) => file.startsWith(folder)), file);
  for (const { checks, bugs } of BRIEF) {
    const breaks = bugs.map(
      (bug) => fs.readFileSync(`lab/judge/planted/testdata/${bug}.patch`, "utf8").match(/^Breaks: (\w+)/m)[1],
    );
    assert.deepEqual(new Set(breaks), new Set(checks));
  }
  const labChecks = fs.readFileSync("lab/judge/checker/verdict.go", "utf8").matchAll(/^\t\w+: +\{"(\w+)", "/gm);
  assert.deepEqual(new Set(Array.from(labChecks, (found) => found[1])), new Set(Object.keys(LAB)));
  assert.ok(plan(1, promises).length > 50); // It throws if a schedule has no storm.
});
