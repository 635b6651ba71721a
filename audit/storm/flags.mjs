// The storm's command line. README.md describes each flag.
import fs from "node:fs";
import { parseArgs } from "node:util";
import { SCHEDULES, needs } from "./schedules.mjs";
import { NEXT_RELEASE } from "./schedules/rollout.mjs";
import { SEATS } from "./schedules/seats.mjs";

const NUMBERS = {
  seed: Date.now() % 1e6,
  validators: 4,
  observers: 0,
  seconds: 150,
  rounds: 0,
  delay: 0,
  "sync-after": 256,
  // Pruning found two bugs. It is off because nodes may then answer that they no longer keep something, which
  // loosens the checks. Turn it on after a change to what nodes keep. See
  // journal/bugs/fixed/storage/bug-111-history-outlasts-blocks.md.
  "keep-blocks": 0,
  // With a cold store, most of the past is read from it. It is off because only a devnet may keep so few blocks.
  // Turn it on after a change to volumes or stores. See journal/decisions/storage/volumes.md.
  "local-blocks": 0,
};

const OPTIONS = {
  ...Object.fromEntries(Object.entries(NUMBERS).map(([name, value]) => [name, { type: "string", default: String(value) }])),
  schedule: { type: "string", default: "within" },
  // Funding every 10 s puts its payments under faults, a gain in coverage that has no figure. It is off because
  // traders' cash then cannot be compared with the replay. Turn it on after a change to funding. No journal entry
  // covers it.
  funding: { type: "boolean" },
  // With volumes a snapshot is of a whole file system, and not an imitation. It is off because it needs root. The schedules
  // that cannot do without turn it on. See journal/decisions/testing/test-rigs.md.
  volumes: { type: "boolean" },
  "round-trip": { type: "string" },
  out: { type: "string" },
  judge: { type: "string" },
  controls: { type: "string" },
};

function validate(flags) {
  for (const name in NUMBERS) if (!/^\d+$/.test(flags[name])) throw new Error(`--${name} must be a whole number`);
  if (flags.validators < 4 || flags.validators > 10) throw new Error("--validators must be from 4 to 10");
  if (flags.observers > 10) throw new Error("--observers must be at most 10");
  for (const name of flags.schedule.split(",")) {
    if (!Object.hasOwn(SCHEDULES, name))
      throw new Error(`no schedule is named "${name}"; there are ${Object.keys(SCHEDULES).join(", ")}`);
    if (name === "observers" && flags.observers < 1) throw new Error("the schedule observers needs --observers");
    if (name === "store" && flags["local-blocks"] < 1) throw new Error("the schedule store needs --local-blocks");
    if (name === "rollout" && !fs.existsSync(NEXT_RELEASE))
      throw new Error(`the schedule rollout needs ${NEXT_RELEASE}: see faults.md`);
    if (name === "rollout" && needs(flags).liars) throw new Error("the schedule rollout has no next release for liars");
    if (Object.hasOwn(SEATS, name) && needs(flags).signers)
      throw new Error(`the schedule ${name} cannot give a newcomer a signer`);
  }
  return flags;
}

export function readFlags() {
  try {
    return validate(parseArgs({ options: OPTIONS }).values);
  } catch (error) {
    console.error(error.message);
    process.exit(2);
  }
}
