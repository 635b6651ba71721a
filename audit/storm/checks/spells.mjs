// Which nodes were faulty when. A spell is one fault of one node: its `kind`, `what` exactly it was, and its span of time.

// After these a validator cannot be sure what it has signed, and must hear from a quorum of others that can, or from every peer.
const CASTS_DOUBT = ["record", "everything", "reboot", "power", "rollback", "failing disk", "new keys"];
const LOSES_DATA = ["wipe", "old", "damage", "everything", "rollback", "new keys"];

export const losesData = (spell) => LOSES_DATA.includes(spell.what);
export const losesBook = (spell) => losesData(spell) || spell.what === "bookless";

// silences is whether no vote of the node can reach the others. In any other spell it may vote, and is not required to.
export const silences = (spell) => ["down", "pause", "signer"].includes(spell.kind) || spell.what === "cut";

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

  // A doubt lasts from the validator's start until it votes again.
  j.doubts = j.spells
    .filter((s) => CASTS_DOUBT.includes(s.what))
    .map(({ node, to: started }) => {
      const voting = record.statuses.find((s) => s.node === node && s.at > started && s.voting);
      return { node, from: started, to: voting?.at ?? Infinity };
    });
}
