// Records what a node's operator would see: its status, the lies that it has caught, and its log.
import fs from "node:fs";
import { sleep } from "./network.mjs";
import { base64 } from "./wire.mjs";

export async function watchStatus(node, record) {
  for (; ; await sleep(400)) {
    const s = await node.call("GetStatus").catch(() => null);
    if (!s) continue;
    record.statuses.push({
      node: node.index,
      at: Date.now(),
      height: Number(s.height),
      book: Boolean(s.hasBook),
      current: !s.catchingUp,
      voting: s.voting,
      witnessing: s.witnessing,
    });
  }
}

// watchLies asks all through the run, since a restart empties the list.
export async function watchLies(node, record) {
  for (const known = new Set(); ; await sleep(1000)) {
    const answer = await node.call("ListLies").catch(() => null);
    if (answer) record.listsOfLies++;
    for (const { validator = 0, kind, detail, time } of answer?.lies ?? []) {
      const key = `${validator} ${kind} ${time}`;
      if (known.has(key)) continue;
      known.add(key);
      const evidence = await node.call("GetEvidence", { validator, kind }).catch(() => null);
      record.accusations.push({ node: node.index, at: Date.now(), validator, kind, detail, proof: evidence?.proof.map(base64) });
    }
  }
}

// noteCrashes notes each exit and panic of a node and its signer, but for those on a full or failing disk.
export function noteCrashes(node, record) {
  const note = (rule, text) => record.notes.push({ promise: 45, rule, detail: `node ${node.index}: ${text.slice(0, 400)}` });
  const wasDamaged = record.spells.some((s) => s.node === node.index && s.what === "damage");
  for (const { surprises, log, excusedLog } of node.signer ? [node, node.signer] : [node]) {
    for (const surprise of surprises) note("a node ended by itself", surprise);
    for (const { 0: line, index } of fs.readFileSync(log, "latin1").matchAll(/^.*(panic|fatal error).*$/gim)) {
      // A library may panic on wrong bytes. The node then logs that as the reason for setting its data aside, and goes on.
      const reportsDamage = wasDamaged && /damaged|cannot be replayed/.test(line);
      if (!reportsDamage && !excusedLog.some(([from, to]) => from <= index && index < to)) note("panic", line);
      else record.excusedCrashes++;
    }
  }
}

// rejectedHeights lists the heights at which a validator has read a proposed block, and found it false.
export function rejectedHeights(node) {
  const lines = fs.readFileSync(node.log, "utf8").matchAll(/msg="rejecting a proposed block" .*?height=(\d+)/g);
  return Array.from(lines, (line) => Number(line[1]));
}

// outwaitedHeights lists the heights at which a validator has given a proposer its whole turn, and voted for no block of its.
export function outwaitedHeights(node, proposer) {
  const pattern = new RegExp(`msg="giving up on a proposer" proposer=${proposer.index} reason=overdue height=(\\d+)`, "g");
  return Array.from(fs.readFileSync(node.log, "utf8").matchAll(pattern), (line) => Number(line[1]));
}
