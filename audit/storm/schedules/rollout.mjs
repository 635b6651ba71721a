// A schedule in which a release with a new protocol is rolled out, and some nodes lack it when it begins.
import fs from "node:fs";
import path from "node:path";
import { sleep } from "../network.mjs";
import { enact } from "./decrees.mjs";
import { PROCESSES } from "./processes.mjs";

export const NEXT_RELEASE = path.resolve(process.env.HALYARD_NEXT ?? "bin/halyard-next");
const LONGEST_WAIT_FOR_EXIT_MS = 60_000;

async function install(n, r, v, binary) {
  await (r.chance(0.5) ? n.terminate([v]) : n.kill([v]));
  v.binary = binary;
  n.start([v]);
}

// awaitExit records how a node that lacks the protocol ends. checks/rollout.mjs judges that, so it is no surprise.
async function awaitExit(n, v, when) {
  const status = await Promise.race([v.exited, sleep(LONGEST_WAIT_FOR_EXIT_MS)]);
  if (status !== undefined) v.surprises.pop();
  const setAside = fs.readdirSync(v.data, { recursive: true }).filter((name) => /damaged-|set-aside/.test(name));
  n.record.outdated.push({ node: v.index, when, at: v.endedAt, status, said: v.lastWords(), setAside });
  n.say(`${v.index} lacks the protocol ${when}, and exits with ${status}`);
}

// rollout leaves the observers on the old release, and takes f validators back to it once the decree is sent.
async function rollout(n, r) {
  if (n.record.outdated.length) return PROCESSES.within(n, r);
  const oldRelease = n.validators[0].binary;
  for (const v of r.draw(n.validators, n.validators.length)) {
    await install(n, r, v, NEXT_RELEASE);
    await n.ready(60_000);
    await r.rest(1, 3);
  }
  const rolledBack = r.draw(n.validators, n.f);
  const lacking = [...rolledBack, ...n.observers];
  const others = n.validators.filter((v) => !rolledBack.includes(v));
  const awaitExits = (when) => Promise.all(lacking.map((v) => awaitExit(n, v, when)));
  const restartOldRelease = async (when, loss) => {
    await n.kill(lacking, loss);
    for (const v of lacking) v.binary = oldRelease;
    n.start(lacking);
    await awaitExits(when);
  };
  const upgradeAfter = async (act) => {
    await n.during("release", lacking, "old release", act);
    await Promise.all(lacking.map((v) => install(n, r, v, NEXT_RELEASE)));
    await n.ready(90_000);
  };

  await enact(n, "--protocol 6", { protocol: 6 });
  await Promise.all(rolledBack.map((v) => install(n, r, v, oldRelease)));
  await awaitExits("as it begins");
  await upgradeAfter(async () => {
    if (r.chance(0.5)) await n.kill(others);
    n.start(others);
    await restartOldRelease("at its next start");
    await r.rest(16, 18); // which is longer than P40 lets the others go without a fill
    await restartOldRelease("on an old disk", "old");
    await restartOldRelease("on an empty disk", "wipe");
  });
  await upgradeAfter(() => restartOldRelease("on data that is past it"));
}

export const ROLLOUT = { rollout };
