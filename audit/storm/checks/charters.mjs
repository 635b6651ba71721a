// The charters that nodes prove are those that the operators made, and nodes serve the terms that those give.
import { micros, provenBlock, provenCharters, trust } from "../wire.mjs";

// marketsAt gives every market at a height, from the words of the decrees that were sent.
export function marketsAt({ genesis, decrees = [] }, height) {
  const markets = genesis.markets.map((m) => ({ ...m, settled: false }));
  for (const { changes } of decrees.filter((d) => d.height <= height)) {
    const flag = (name) => changes.match(new RegExp(`--${name}[ =](\\S+)`))?.[1];
    if (flag("list")) markets.push({ name: flag("list"), maker_fee: "0.0001", taker_fee: "0.00035", settled: false });
    for (const m of markets) {
      if (flag("market")?.split(",").includes(m.name)) [m.maker_fee, m.taker_fee] = [flag("maker-fee"), flag("taker-fee")];
      m.settled ||= flag("settle")?.split("=")[0] === m.name;
    }
  }
  return markets;
}

export function charters(j) {
  const { record, blocks, check } = j;
  const trusted = trust(record);
  for (const { method, answer, node, sentAt } of record.questions.filter((q) => q.answer)) {
    const who = () => `${j.about(node, sentAt)}, at height ${answer.height}`;
    // An empty block leaves the ledger as it was, even if a charter begins with it.
    const changedAt = () => blocks.findLast((b) => b.header && b.height <= answer.height)?.height;
    if (method === "GetMarkets" && answer.height <= blocks.length) {
      const served = answer.markets.map((m) => [m.name, micros(m.makerFee), micros(m.takerFee), Boolean(m.settled)]);
      const due = marketsAt(record, changedAt()).map((m) => [m.name, micros(m.maker_fee), micros(m.taker_fee), m.settled]);
      check(161, `${served}` === `${due}`, "other terms than the charter's", () => `${who()}: ${served}, not ${due}`);
    }
    if (method === "GetCharters") {
      const block = provenBlock(trusted, answer.block.proof);
      const proved = provenCharters(answer.proof, block.header)?.map((c) => `${c.decree}@${c.height}`);
      const notice = record.genesis.rules.decree_notice_blocks;
      const sent = (record.decrees ?? []).filter((d) => d.height - notice <= block.height).map((d) => `${d.hash}@${d.height}`);
      check(160, `${proved?.slice(2)}` === `${sent}`, "other charters than were enacted", () => `${who()}: ${proved}`);
    }
  }
}
