// What blocks hold, and what nodes say that they hold, beside the fills themselves.
import { REASONS, fields, headerHash, isCancel, provenBlock, trust } from "../wire.mjs";

export function contents(j) {
  for (const step of [ledgers, statuses, sessionProofs, onlyFills, reasons]) step(j);
}

// Each block starts from the ledger that the last one left.
function ledgers({ blocks, check }) {
  const headers = blocks.flatMap((b) => b.header ?? []);
  for (const [i, header] of headers.entries())
    if (i) check(4, header.parent === headers[i - 1].ledger, "another ledger", () => `block ${header.height} starts from one`);
}

function statuses(j) {
  for (const { method, answer, node, sentAt } of j.record.questions) {
    if (method !== "GetStatus" || !answer) continue;
    const who = () => `${j.about(node, sentAt)}: height ${answer.height}, and its book's ${answer.bookHeight}`;
    const header = j.blocks[answer.height - 1]?.header;
    if (header) j.check(2, answer.ledgerRoot === header.ledger, "a status gives another ledger", who);
    const book = answer.hasBook && j.blocks[answer.bookHeight - 1]?.header;
    if (!book) continue;
    const isSame = Number(answer.bookOrders) === book.bookOrders && BigInt(answer.bookDigest) === book.bookDigest;
    j.check(14, isSame, "a status gives another book", who);
  }
}

// A session's header is the chain's. It may come without a commit, and any commit that it has must be good.
function sessionProofs({ record, blocks, check }) {
  const trusted = trust(record);
  const hashOf = (proof) => {
    const [signedHeader, header, certificateHash] = [1, 2, 3].map((number) => fields(proof)[number]?.[0]);
    const { 1: head, 2: commit } = fields(signedHeader);
    return commit
      ? provenBlock(trusted, { signedHeader, header, certificateHash }).hash
      : headerHash(fields(head[0])).toString("hex");
  };
  for (const session of record.sessions)
    for (const { height, proof } of session.blocks.filter((b) => b.height <= blocks.length)) {
      let proved;
      try {
        proved = hashOf(proof);
      } catch (error) {
        proved = error.message;
      }
      check(68, proved === blocks[height - 1].hash, "bad proof", () => `node ${session.node}, height ${height}: ${proved}`);
    }
}

const TRADING = ["place", "options", "protect", "quotes_after"];

// A block's body has the signature of a request to trade if, and only if, one of its orders fills there.
function onlyFills(j) {
  const { record } = j;
  const trading = record.requests.filter((r) => r.actions.every((a) => TRADING.includes(a.kind) || isCancel(a)));
  const prefix = (bytes, at) => bytes.readUIntLE(at, 6);
  const byPrefix = new Map(trading.map((r) => [prefix(r.mark, 0), r]));
  for (const { height, fills } of j.blocks) {
    const body = record.bodies.get(height);
    if (!body) continue;
    const carried = new Set();
    for (let at = 0; at + 6 <= body.length; at++) {
      const r = byPrefix.get(prefix(body, at));
      if (r?.mark.equals(body.subarray(at, at + r.mark.length))) carried.add(r);
    }
    const orders = fills
      .flatMap((f) => [f.maker, f.taker])
      .flatMap((party) => j.actions.get(`${party.account}:${party.order}`) ?? []);
    const filled = new Set(orders.map((order) => record.requests[order.request]));
    for (const r of new Set([...carried, ...filled])) {
      const rule = carried.has(r) ? "a block carries a request that did not fill" : "a block lacks the order behind a fill";
      j.check(103, carried.has(r) === filled.has(r), rule, () => `block ${height}, request ${r.account}:${r.id}`);
    }
  }
}

// A cancelled order says what ended it: a cancel, a replacement or a dead-man switch that its account had signed.
// Or it gives a reason that the checks of amendments and quotes have found for it.
function reasons(j) {
  const [NONE, ORDER_CLOSED, REPLACED, DEAD_MAN] = [0, 25, 26, 27];
  const actions = [...j.actions.values()];
  const sweeps = actions.filter((a) => a.kind === "cancel_all" || a.kind === "cancel_market");
  const withSwitch = new Set(actions.filter((a) => a.kind === "cancel_after").map((a) => a.account));
  for (const order of actions.filter((a) => a.end?.status === "cancelled")) {
    const possible = [NONE];
    if (j.cancelsOf(order).some((a) => a.replaces)) possible.push(REPLACED);
    // A wallet's request may name an order that no block has had yet.
    const isNamedByWallet = j.cancelsOf(order).some((a) => j.record.requests[a.request].body);
    if (isNamedByWallet && !order.outcomes.some((o) => o.envelope)) possible.push(ORDER_CLOSED);
    if (withSwitch.has(order.account)) possible.push(DEAD_MAN);
    const { reason, height } = order.end;
    const isByDesk = order.mayEndBy.has(REASONS[reason]);
    const isSwept = () => sweeps.some((s) => s.account === order.account && j.reaches(s, order));
    const where = () => `order ${order.id} in block ${height}: ${reason}`;
    if (reason !== DEAD_MAN) j.check(60, isByDesk || j.cancelsOf(order).length > 0 || isSwept(), "cancelled unasked", where);
    j.check(19, isByDesk || possible.includes(reason), "a false reason for a cancel", where);
  }
}
