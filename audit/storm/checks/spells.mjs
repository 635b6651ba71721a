// Which nodes were faulty when. A spell is one fault of one node: its `kind`, `what` exactly it was, and its span of time.
import { LONGEST_WAIT_FOR_BLOCK_MS } from "./limits.mjs";

// After these a validator cannot be sure what it has signed, and must hear from a quorum of others that can, or from every peer.
const CASTS_DOUBT = ["record", "everything", "reboot", "power", "rollback", "failing disk", "moved keys"];
const LOSES_DATA = ["wipe", "old", "damage", "everything", "rollback", "new keys", "moved keys"];

export const losesData = (spell) => LOSES_DATA.includes(spell.what);
export const losesBook = (spell) => losesData(spell) || spell.what === "bookless";

// silences is whether no vote of the node can reach the others. In any other spell it may vote, and is not required to.
export const silences = (spell) => ["down", "pause", "signer"].includes(spell.kind) || spell.what === "cut";

// timeWithin adds up the parts of some spans that lie between two times.
export const timeWithin = (spans, from, to) =>
  spans.reduce((sum, s) => sum + Math.max(0, Math.min(to, s.to) - Math.max(from, s.from)), 0);

export function spells(j) {
  const { record } = j;
  j.spells = record.spells;
  j.validators = record.nodes.flatMap((node, v) => (node.observer ? [] : [v]));

  // faulty says whether the node had any fault at any time in the span.
  const touches = (node, from, to) => (s) => s.node === node && s.from <= to && s.to > from;
  j.faulty = (node, from, to = from) => j.spells.some(touches(node, from, to));

  const badDisks = j.spells.filter((s) => ["full disk", "failing disk"].includes(s.what));
  j.hadBadDisk = (node, from, to) => badDisks.some(touches(node, from, to));

  j.about = (node, ms) => {
    const s = j.spells.findLast((x) => x.node === node && x.from <= ms);
    const lastFault = s ? ` (${s.what} ${j.when(s.from)} to ${j.when(s.to)})` : "";
    return `${record.nodes[node].observer ? "observer" : "validator"} ${node} at ${j.when(ms)}${lastFault}`;
  };

  // stalled is whether the machine itself stood still for a third of the span, by the storm's own measure.
  j.stalled = (from, to) => 3 * timeWithin(record.stalls, from, to) >= to - from;

  // A doubt begins at the validator's start. Its word that it votes can end the doubt early, but its silence cannot prolong it.
  j.doubts = j.spells
    .filter((s) => CASTS_DOUBT.includes(s.what))
    .map(({ node, to: started }) => {
      const voting = record.statuses.find((s) => s.node === node && s.at > started && s.voting);
      return { node, from: started, to: Math.min(voting?.at ?? Infinity, hasHeardEveryPeer(j, started)) };
    });
}

// hasHeardEveryPeer gives the time by which no validator has been faulty for as long as P39 lets a block take.
function hasHeardEveryPeer(j, from) {
  const to = from + LONGEST_WAIT_FOR_BLOCK_MS;
  const fault = j.spells.find((s) => j.validators.includes(s.node) && s.from < to && s.to > from);
  return fault ? hasHeardEveryPeer(j, fault.to) : to;
}
