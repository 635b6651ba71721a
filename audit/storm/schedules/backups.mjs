// Schedules that use `halyard backup` and `halyard restore`, as docs/operating/runbook.md has them.
import fs from "node:fs";
import path from "node:path";
import { sleep } from "../network.mjs";

// A liar's binary has no such commands.
const honest = (n) => n.validators.filter((v) => !v.liar);

// run notes a command that fails, or that does not say what it must.
async function run(n, node, words, mustSay = /^/) {
  const { error, stdout } = await node.command(...words);
  if (!error && mustSay.test(stdout)) return;
  const detail = `node ${node.index}: ${error?.message ?? stdout}`;
  n.record.notes.push({ promise: 44, rule: `halyard ${words[0]} does not keep a running node's book`, detail });
}

async function backUp(n, donor) {
  const file = path.join(path.dirname(donor.home), "backup.tar");
  fs.rmSync(file, { force: true });
  n.say(`backup of ${donor.index}`);
  await run(n, donor, ["backup", file]);
  return file;
}

const restore = (n, node, file) => run(n, node, ["restore", "--yes", file], /^Resting orders: +all \d+ survive/m);

async function recover(n, r) {
  n.heal();
  await n.ready(90_000);
  await r.rest(6, 10);
}

export const BACKUPS = {
  // One validator is backed up under load. Later f validators are given that backup, over their data or in its place.
  async restores(n, r) {
    const file = await backUp(n, r.pick(honest(n)));
    await r.rest(0, 8);
    const some = r.draw(honest(n), n.f);
    await n.kill(some, r.pick(["old", "wipe", "everything"]));
    await Promise.all(some.map((v) => restore(n, v, file)));
    await recover(n, r);
  },

  // Every validator loses all but its keys, and any one is given the backup of another. The chain is halted for the
  // backup, so that it has every block.
  async ruin(n, r) {
    const [donor, ...others] = r.draw(honest(n), n.validators.length);
    await n.terminate(others.slice(0, n.f + 1));
    await sleep(2000);
    const file = await backUp(n, donor);
    await n.kill(n.validators, "everything");
    const [heir, backedUpAt] = [r.pick(honest(n)), n.chain.newest];
    await restore(n, heir, file);
    n.start([heir]);
    await r.rest(1, 3);
    await recover(n, r);
    for (const [height, { header }] of n.record.blocks)
      if (height > backedUpAt && header?.reset)
        n.record.notes.push({ promise: 92, rule: "a reset after a backup was restored", detail: `block ${height}` });
  },
};
