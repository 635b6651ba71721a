// Each promise's verdict, as a pure function of what the runs counted, and the page that gives them.
import { BRIEF, SUITES } from "./evidence.mjs";

const [BROKEN, HELD, TESTED, UNCHECKED] = ["Broken", "Held", "Held in a test only", "Not checked"];
const sum = (list, of) => list.reduce((total, item) => total + of(item), 0);
const number = (n) => n.toLocaleString("en-US");
const table = (heads, rows) => [heads, heads.map(() => "---"), ...rows].map((row) => `| ${row.join(" | ")} |`).join("\n");
const isOnSixty = (run) => run.validators >= 60;

// resultsOf lists how a named test ended in each run that had it. A file of tests goes by its suite.
function resultsOf(test, runs) {
  const name = Object.keys(SUITES).find((folder) => test.startsWith(`${folder}/`)) ?? test;
  return runs.flatMap((run) => run.tests[name] ?? []);
}

export function verdicts(promises, runs) {
  return promises.map(({ id, bugs, tests }) => {
    const counting = runs.filter((run) => run.counts[id]?.cases || run.counts[id]?.violations);
    const cases = sum(counting, (run) => run.counts[id].cases);
    const casesOnSixty = sum(counting.filter(isOnSixty), (run) => run.counts[id].cases);
    const violations = sum(counting, (run) => run.counts[id].violations);
    const failed = tests.filter((test) => resultsOf(test, runs).includes(false));
    const passed = tests.filter((test) => resultsOf(test, runs).includes(true) && !failed.includes(test));
    const isBroken = violations > 0 || failed.length > 0 || bugs.length > 0;
    const verdict = isBroken ? BROKEN : cases ? HELD : passed.length ? TESTED : UNCHECKED;
    return { id, verdict, cases, casesOnSixty, violations, counting, bugs, passed, failed };
  });
}

function briefRow({ promise, checks, bugs }, runs) {
  const onSixty = runs.filter(isOnSixty);
  const counted = checks.map((name) => {
    const [cases, violations] = ["cases", "violations"].map((what) => sum(onSixty, (run) => run.checks[name]?.[what] ?? 0));
    return `\`${name}\` ${cases ? number(cases) : "**not checked**"}${violations ? `, **broken ${violations} times**` : ""}`;
  });
  const caught = bugs.map((bug) => {
    const results = runs.flatMap((run) => run.caught[bug] ?? []);
    return `\`${bug}\`${results.length === 0 ? " **not tried**" : results.includes(false) ? " **missed**" : ""}`;
  });
  return [promise, counted.join("; "), caught.join(", ")];
}

function causes({ id, counting, bugs, failed }) {
  const inRuns = counting.filter((run) => run.counts[id].violations).map((run) => `${run.counts[id].violations} in ${run.name}`);
  return [...inRuns, ...failed.map((test) => `\`${test}\` failed`), ...bugs.map((bug) => `open bug ${bug}`)].join("; ");
}

function runRow(run) {
  const size = run.fills >= 0 ? `${run.validators} validators, scale ${run.scale}, ${number(run.fills)} fills` : "";
  return [run.name, run.seed ?? "", run.commit, run.status ? "**Failed**" : "Passed", run.controls ?? size];
}

// runRows has one row for all the packages whose tests passed on one commit.
function runRows(runs) {
  const quiet = runs.filter((run) => run.rig === "tests" && run.status === 0);
  const together = [...new Set(quiet.map((run) => run.commit))].map((commit) => {
    const some = quiet.filter((run) => run.commit === commit);
    return [
      `tests of ${some.length} packages`,
      "",
      commit,
      "Passed",
      `${sum(some, (run) => Object.keys(run.tests).length)} tests`,
    ];
  });
  return [...runs.filter((run) => !quiet.includes(run)).map(runRow), ...together];
}

export function page(all, runs) {
  const having = (verdict) => all.filter((v) => v.verdict === verdict);
  const cases = (v) => `${number(v.cases)}${v.casesOnSixty ? ` (${number(v.casesOnSixty)})` : ""}`;
  const [broken, held, tested, unchecked] = [BROKEN, HELD, TESTED, UNCHECKED].map(having);
  return `## The verdicts

Of ${all.length} promises, ${held.length} held on real processes, ${tested.length} held in a test only, ${broken.length} are broken, and ${unchecked.length} were not checked.
Of ${runs.length} runs, ${runs.filter((run) => run.status).length} failed.

### The brief's five

${table(
  ["Promise", "Cases on 60 validators or more", "Planted bugs that the same checker caught, on 4"],
  BRIEF.map((row) => briefRow(row, runs)),
)}

### ${BROKEN}

${table(
  ["Promise", "Cases (on 60)", "By"],
  broken.map((v) => [v.id, cases(v), causes(v)]),
)}

### ${HELD}

Each has its number of cases, and in brackets those on 60 validators.

${held.map((v) => `${v.id}: ${cases(v)}`).join(" · ")}

### ${TESTED}

Each has the number of its named tests that passed. Those are tests of CI, which were written with the product.

${tested.map((v) => `${v.id}: ${v.passed.length}`).join(" · ")}

### ${UNCHECKED}

${unchecked.map((v) => v.id).join(", ") || "None."}

## The runs

${table(["Run", "Seed", "Commit", "Result", ""], runRows(runs))}
`;
}
