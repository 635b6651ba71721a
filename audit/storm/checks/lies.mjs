// Only liars are accused, the evidence convicts them, and none of their false blocks commits.
import { FALSE_BLOCKS } from "../faults/liars.mjs";
import { trust } from "../wire.mjs";
import { flawIn, isPublished } from "./evidence.mjs";

export function lies(j) {
  const { record, check } = j;
  const trusted = trust(record);
  for (let i = 0; i < record.listsOfLies; i++) check(5, true);
  for (const accusation of record.accusations) {
    const { node, validator, kind, detail, at, proof } = accusation;
    const told = `${j.about(node, at)} accused ${validator} of ${kind}: ${detail}`;
    check(
      5,
      validator < record.genesis.validators.length && record.nodes[validator].liar,
      "an honest validator was caught",
      () => told,
    );
    j.figure(`accusations of ${kind}`);
    if (!proof || !isPublished(kind)) continue;
    const flaw = flawIn(trusted, accusation);
    check(5, !flaw, "evidence that does not convict", () => `${told}; ${flaw}`);
    j.figure("proofs of a lie that were checked");
  }

  for (const { behaviour, count, height, txs, foiled } of record.confessions) {
    j.figure(`attempts at ${behaviour}`, count);
    if (txs && record.txsDigests.get(height) === txs) j.figure("blocks that a liar owned to, and that were committed");
    if (FALSE_BLOCKS.includes(behaviour) && !foiled && record.txsDigests.has(height))
      check(47, record.txsDigests.get(height) !== txs, "a false block was committed", () => `${behaviour} at height ${height}`);
    if (FALSE_BLOCKS.includes(behaviour) && record.rejectedHeights.includes(height)) check(47, true, "a false block is read");
  }
  j.figure("false blocks that honest validators read and refused", new Set(record.rejectedHeights).size);
  j.figure("forged pages that were refused", record.forgedPages);
  if (j.spells.some((s) => s.kind === "lie"))
    check(47, record.confessions.length > 0, "no lie was told", () => "so the run shows nothing about liars");
}
