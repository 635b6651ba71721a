// What a cancel's receipt is worth (P51, and P81 at an observer), and that healthy nodes give such receipts.
import { CANCEL_LEAD_MS, CANCELS_FOR_ONE_DOUBT, LONGEST_WAIT_FOR_RECEIPT_MS, RECOVERY_MS } from "./limits.mjs";
import { losesBook } from "./spells.mjs";

const MOST_BLOCKS = 12;

// fewFailed is whether at most f validators in all were faulty between two times.
const fewFailed = (j, from, to) => 3 * j.validators.filter((v) => j.faulty(v, from, to)).length < j.validators.length;

// reliedOn lists a node and the validators whose word it passes on.
const reliedOn = (j, node) => [node, ...(j.record.nodes[node].followed ?? [])];

// isBinding is whether a cancel's receipt holds until a time, whatever has become of the node that gave it.
const isBinding = (j, receipt, until) =>
  fewFailed(j, receipt.sentAt, until) && !reliedOn(j, receipt.node).some((v) => j.record.nodes[v].liar);

// mayLackFloors is whether a validator lies, or lost what it had synced between two times.
const mayLackFloors = (j, v, from, to) =>
  j.record.nodes[v].liar || j.spells.some((s) => s.node === v && losesBook(s) && s.from <= to && s.to > from);

// beatsTakers holds a receipt to its promise through any number of crashes, pauses and cuts. Only lies and lost disks count towards f.
const beatsTakers = (j, receipt, until) =>
  3 * j.validators.filter((v) => mayLackFloors(j, v, receipt.sentAt, until)).length < j.validators.length &&
  !reliedOn(j, receipt.node).some((v) => j.record.nodes[v].liar);

export function cancels(j) {
  const takers = takersOf(j);
  const ofOpenOrders = [];
  for (const request of j.record.requests.filter((r) => r.bytes && r.actions[0].kind === "cancel")) {
    const order = j.actions.get(`${request.account}:${request.actions[0].target}`);
    const [first, ...copies] = request.attempts;
    const sentAtHeight = j.heightAt(first.sentAt);
    const wasOpen = order.since <= sentAtHeight && !(order.end?.height <= sentAtHeight) && !order.gone;
    const isAlone = !copies.some((t) => t.sentAt < first.doneAt);
    if ((wasOpen || request.isFinal) && (isAlone || first.code !== "replayed")) ofOpenOrders.push(first);

    for (const receipt of order.since ? request.attempts.filter((t) => t.code === "received") : []) {
      endsItsOrder(j, order, receipt);
      precedesTakers(j, order, receipt, takers);
    }
  }
  staleFills(j, takers);
  healthyReceipts(j, ofOpenOrders);
}

// takersOf lists every fill with the time at which its taker came.
function takersOf(j) {
  return j.blocks.flatMap((block) =>
    block.fills.flatMap((fill) => {
      const [maker, taker] = [fill.maker, fill.taker].map((party) => j.actions.get(`${party.account}:${party.order}`));
      if (!maker || !taker) return [];
      const kind = taker.trigger ? "trigger" : taker.twap ? "slice" : "taker";
      return { block, fill, maker, kind, cameAt: kind === "taker" ? j.record.requests[taker.request].at : fill.time / 1000 };
    }),
  );
}

function tell(j, order, receipt) {
  const outcomes = order.outcomes.map((o) => `${o.status}@${o.height} (${j.when(j.blocks[o.height - 1].seenAt)})`);
  return `${j.about(receipt.node, receipt.doneAt)} received the cancel of ${order.id}, which was ${outcomes}`;
}

const tellOfTaker = (j, { block, fill, kind, cameAt }, receipt) =>
  `the ${kind} of fill ${block.height}/${fill.sequence} (${j.when(block.seenAt)}) came ${Math.round(cameAt - receipt.doneAt)} ms later`;

// endsItsOrder requires that within 12 blocks. With over f faulty, only blocks in which the node is well count, and a kill may lose it.
function endsItsOrder(j, order, receipt) {
  const relied = reliedOn(j, receipt.node);
  const from = Math.max(order.since, j.heightAt(receipt.doneAt));
  const all = j.blocks.slice(from, from + 400).filter((b) => b.header);
  if (all.length < MOST_BLOCKS) return;
  const isKept = (b) => !b || b.dark || order.gone <= b.height || order.end?.height <= b.height;
  const lastOf = (blocks) => blocks[MOST_BLOCKS - 1];
  const hasExcuse = () => {
    if (isBinding(j, receipt, lastOf(all).seenAt)) return false;
    const last = lastOf(all.filter((b) => !relied.some((v) => j.faulty(v, b.seenAt - 1000, b.seenAt))));
    const killed = (s) => relied.includes(s.node) && s.kind === "down" && s.from < last.seenAt && s.to > receipt.sentAt;
    return (isKept(last) || j.spells.some(killed)) && j.excuse("manyFaults");
  };
  const promise = j.record.nodes[receipt.node].observer ? 81 : 51;
  j.check(promise, isKept(lastOf(all)) || hasExcuse(), "a received cancel was lost", () => tell(j, order, receipt));
}

// precedesTakers requires that no taker that came well after the receipt trades, with anyone, before the block that ends the order.
function precedesTakers(j, order, receipt, takers) {
  const isAhead = ({ block: { height, dark } }) =>
    !dark && order.since <= height && !(order.gone <= height) && !(order.end?.height <= height);
  const later = takers.filter((t) => t.cameAt > receipt.doneAt);
  for (const t of later.filter(isAhead))
    if (beatsTakers(j, receipt, t.block.seenAt))
      j.most("latest taker that traded ahead of a received cancel, ms", Math.round(t.cameAt - receipt.doneAt));
  const next = later.find((t) => t.cameAt > receipt.doneAt + CANCEL_LEAD_MS && t.block.height >= order.since);
  if (!next) return;
  const isKept = !isAhead(next) || (!beatsTakers(j, receipt, next.block.seenAt) && j.excuse("manyFaults"));
  const giver = j.record.nodes[receipt.node].observer ? "an observer" : "a validator";
  const detail = () => `${tell(j, order, receipt)}; ${tellOfTaker(j, next, receipt)}`;
  j.check(51, isKept, `a taker went ahead of a cancel that ${giver} received`, detail);
  if (reliedOn(j, receipt.node).some((v) => j.faulty(v, receipt.sentAt, next.block.seenAt)))
    j.figure("received cancels whose node was faulty before the next taker traded");
}

// A fill is stale if a node had received any kind of cancel of its maker well before its taker came.
function staleFills(j, takers) {
  for (const taker of takers.filter((t) => j.cancelsOf(t.maker).length)) {
    const { maker, block, cameAt } = taker;
    const attempts = j.cancelsOf(maker).flatMap((c) => j.record.requests[c.request].attempts);
    const early = attempts.filter((t) => t.sentAt < cameAt - CANCEL_LEAD_MS);
    const receipts = early.filter((t) => t.code === "received" && t.doneAt < cameAt - CANCEL_LEAD_MS);
    const broken = receipts.find((t) => beatsTakers(j, t, block.seenAt));
    if (early.length) j.figure("fills of a quote whose cancel was sent 1 s before the taker");
    if (receipts.length && !broken) j.excuse("manyFaults");
    j.check(
      51,
      !broken,
      "a received cancel was passed over",
      () => `${tell(j, maker, broken)}; ${tellOfTaker(j, taker, broken)}`,
    );
  }
}

function mayDoubt(j, { node, sentAt, doneAt, code }) {
  const isNear = (decree) => Math.abs(decree.height - j.heightAt(doneAt)) <= 2 * j.record.genesis.rules.decree_notice_blocks;
  const isRetiring = j.record.decrees.some((d) => d.leaver && reliedOn(j, node).includes(d.node) && isNear(d));
  if (isRetiring && code === "catching_up") return j.excuse("retiring");
  const wait = LONGEST_WAIT_FOR_RECEIPT_MS;
  return (j.stalled(sentAt, sentAt + wait) || j.stalled(doneAt - wait, doneAt)) && j.excuse("stalledCancel");
}

// leftTooSoon is whether the storm itself hung up before the node had had its time to answer.
const leftTooSoon = (j, { error, sentAt, doneAt }) =>
  error === "left" && doneAt - sentAt < LONGEST_WAIT_FOR_RECEIPT_MS && j.excuse("hungUp");

// healthyReceipts requires that healthy nodes do call cancels of open orders received, or else P51 would be kept by doubting all.
// Any other answer is a doubt, `catching_up` too, and so is none, as when the node closes the socket.
function healthyReceipts(j, attempts) {
  for (const [node, { liar }] of j.record.nodes.entries()) {
    if (liar) continue;
    const isHealthy = (from, to) => fewFailed(j, from, to) && !reliedOn(j, node).some((v) => j.faulty(v, from, to));
    const sent = attempts.filter((t) => t.node === node && isHealthy(t.sentAt - RECOVERY_MS, t.doneAt ?? Infinity));
    const owed = sent.filter((t) => !leftTooSoon(j, t));
    const doubts = owed.filter((t) => t.code !== "received" && !mayDoubt(j, t));
    j.figure("cancels that healthy nodes were sent", owed.length);
    j.figure("of those, doubted with no excuse", doubts.length);
    const first = ([t]) => (t ? `, first ${j.about(node, t.sentAt)}: ${t.code ?? t.error} ${t.detail}` : `, at node ${node}`);
    j.check(
      51,
      owed.length >= CANCELS_FOR_ONE_DOUBT * Math.max(1, doubts.length),
      "a healthy node does not call cancels received",
      () => `it doubted ${doubts.length} of ${owed.length}${first(doubts)}`,
    );
  }
}
