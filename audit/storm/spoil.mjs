// Negative controls for the storm. Each spoils a copy of a record, and the verdict must then break that promise in a new way.
import v8 from "node:v8";
import { FORGED_DESTINATION } from "./faults/forger.mjs";
import { verdict } from "./verdict.mjs";
import { OPTION, field } from "./wire.mjs";

const asked = (r, name, has) =>
  r.questions.find((q) => (q.query.type ?? q.method) === name && q.answer && q.status !== 503 && has(q.answer, q));
const whole = (list) => (a, q) => a[list]?.length > 3 && a.coverage.gaps.length === 0 && !q.query.range.after;
const traded = (r) => {
  for (const block of r.blocks.values())
    for (const fill of block.fills) {
      const order = r.requests
        .flatMap((x) => x.actions)
        .find((a) => a.id === fill.maker.order && a.account === fill.maker.account);
      if (r.statements.has(block.height)) return { block, fill, order };
    }
};
const paid = (r, wallet) =>
  r.requests.find(
    (x) =>
      Boolean(x.body) === wallet &&
      x.actions[0].kind === "transfer" &&
      x.attempts.length === 1 &&
      [...r.bodies.values()].some((b) => b.includes(x.mark)),
  );

function delayBook(record, times) {
  const m = record.feeds.map((f) => f.messages.filter((x) => x.channel === "l2Book")).find((x) => x.length > 9)[4];
  for (const time of times) m[time] += 6000;
}

// refuseRepeat adds a late repeat of an order that rested, whose item is given an error under the same height.
function refuseRepeat(record) {
  const rested = (t) => t.answer?.response?.data?.statuses?.[0]?.resting,
    { attempts } = record.requests.find((x) => x.attempts.some(rested)),
    repeat = structuredClone(attempts.find(rested));
  repeat.sentAt += 10_000;
  repeat.doneAt += 10_000;
  repeat.answer.response.data.statuses[0] = { error: "The order has ended.", code: "order_closed" };
  attempts.push(repeat);
}

function leaveGap(record) {
  const { answer } = asked(record, "ListOrders", (_, q) => q.final && !record.nodes[q.node].observer);
  answer.coverage.gaps.push({ cause: "missed", from: record.loadFrom * 1000, to: record.loadTo * 1000 });
}

const lastTrading = (r) => [...r.blocks.values()].findLast((b) => b.fills.length && r.bodies.has(b.height));
const addSpell = (r, node, kind, what) => r.spells.push({ node, kind, what, from: r.loadFrom, to: r.loadTo });
const accuse = (r, proof) => r.accusations.push({ node: 0, at: r.loadTo, validator: 1, kind: "double_vote", proof });

function accuseWithFalseEvidence(record) {
  const vote = (block) =>
    Buffer.concat([Buffer.of(8, 1, 16, 1), field(4, field(1, Buffer.of(block))), field(8, Buffer.alloc(64, 1))]);
  record.nodes[1].liar = true;
  accuse(record, [Buffer.concat([field(1, vote(1)), field(2, vote(2))])]);
}

function spoilStatuses(record, change) {
  for (const q of record.questions) if (q.method === "GetStatus" && q.answer) Object.assign(q.answer, change);
}

function delayBlocks(record, ms) {
  for (const block of record.blocks.values()) if (block.seenAt > record.loadFrom + 5000) block.seenAt += ms;
}

// delayNewcomer has validator 0 begin with new keys just before a long wait for a block. Others may be cut off meanwhile.
function delayNewcomer(record, { votes, cutOff, what = "moved keys" }) {
  record.spells.push({ node: 0, kind: "down", what, from: record.loadFrom, to: record.loadFrom + 1 });
  for (const status of record.statuses) if (status.node === 0) status.voting = votes;
  for (const node of cutOff) addSpell(record, node, "cut", "cut");
  delayBlocks(record, 11_000);
}

function prolongDoubt(record) {
  delayNewcomer(record, { votes: false, cutOff: [1] });
  const start = record.spells.find((s) => s.what === "moved keys");
  Object.assign(start, { from: start.from - 20_000, to: start.to - 20_000 });
}

const cancelsAt = (r, node) =>
  r.requests.flatMap((x) => (x.bytes && x.actions[0].kind === "cancel" ? x.attempts.filter((t) => t.node === node) : []));
const answerCancels = (r, change) => cancelsAt(r, 0).forEach((t) => Object.assign(t, change));

// Every other one is answered, so that the node does not fail merely for having had too few.
const hangUpOnCancels = (error, afterMs) => (record) => {
  for (const t of cancelsAt(record, 0).filter((_, i) => i % 2))
    Object.assign(t, { code: undefined, error, doneAt: t.sentAt + afterMs });
};

// The receipts come 2 s earlier, which is too little for the rule of 12 blocks to notice.
function passCutOffCancels(record) {
  record.spells.push({ node: 0, kind: "cut", what: "cut", from: record.began, to: record.loadFrom + 2500 });
  for (const t of cancelsAt(record, 0).filter((t) => t.doneAt < record.loadFrom + 2500))
    Object.assign(t, { sentAt: t.sentAt - 2000, doneAt: t.doneAt - 2000 });
}

// The last four cuts come 12 s before a halt, at its start, at its end, and 11 s after that.
function straddleHalt(record) {
  const cuts = [...record.blocks.values()].filter((b) => b.header && b.height <= record.top).slice(-4);
  const began = cuts[0].header.time;
  [0, 12e6, 30e6, 41e6].forEach((us, i) => Object.assign(cuts[i].header, { cancelOnly: true, time: began + us }));
  const [from, to] = [record.loadTo - 1000, record.loadTo];
  const shift = cuts[1].header.time - 1000 * from;
  for (const { header } of cuts) header.time -= shift;
  for (const node of record.nodes.keys()) record.spells.push({ node, kind: "pause", what: "pause", from, to });
}

function suspendWithdrawals(record) {
  const { answer } = asked(record, "GetAccount", (_, q) => q.final);
  Object.assign(answer, { withdrawalsSuspended: true, withdrawable: "0", transferable: "0" });
}

// spoilSnapshots changes the first message of one subscription, on every socket.
const spoilSnapshots = (channel, list, change) => (record) => {
  for (const { messages } of record.feeds) {
    const items = messages.find((m) => m.channel === channel)?.data[list];
    if (items?.length > 2) change(items);
  }
};
const spoilUpdates = (change) => spoilSnapshots("userNonFundingLedgerUpdates", "nonFundingLedgerUpdates", change);

function refuseSnapshot(record) {
  const [{ messages, openedAt }] = record.feeds;
  messages.push({ at: openedAt, channel: "error", data: 'Invalid subscription: not_kept: "type":"userFills"' });
}

const lastFetch = (r) => r.fetches.findLast((f) => f.owedBy !== undefined);

function stallLaggard(record) {
  addSpell(record, 0, "links", "cut orders");
  for (const status of record.statuses) if (status.node === 0) status.height = 1;
}

function commitFalseBlock(record) {
  const { height } = lastTrading(record);
  record.confessions.push({ behaviour: "censor", count: 1, height, txs: record.txsDigests.get(height) });
}

function spoilSessionProof(record) {
  const { blocks } = record.sessions.find((s) => s.blocks.length > 1);
  blocks[0].proof = blocks[1].proof;
}

function carryCancel(record) {
  const { height } = lastTrading(record);
  const { mark } = record.requests.find((r) => r.actions[0].kind === "cancel");
  record.bodies.set(height, Buffer.concat([record.bodies.get(height), mark]));
}

const actionsOf = (r, isWanted) => r.requests.flatMap((x) => x.actions).filter(isWanted);

// resign has a record say that its traders had signed other terms than the network acted on.
const resign = (isWanted, change) => (r) => actionsOf(r, isWanted).forEach((a) => Object.assign(a, change(a)));
const ofKind = (kind) => (a) => a.kind === kind;
const hasOptions = (a) => a.options !== undefined;

function shrinkForerunners(record) {
  const moved = new Set(actionsOf(record, (a) => a.options & OPTION.onlyWhatIsLeft).map((a) => a.replaces));
  for (const order of actionsOf(record, (a) => moved.has(a.id))) order.size = 1;
}

function signByTradingKeys(record) {
  for (const request of record.requests) if (request.actions.some(hasOptions)) request.signer = "a trading key";
}

function dropAdoptedStops(record) {
  const adopted = new Set(actionsOf(record, (a) => a.adoptedFrom).map((a) => a.id));
  for (const o of [...record.statements.values()].flat(2))
    if (adopted.has(o.id) && o.status === "expired") Object.assign(o, { status: "dropped", reason: 8 });
}

const longest = (legs, list) => legs.map((leg) => leg[list]).toSorted((a, b) => b.length - a.length)[0];
const longestFeed = (r) => longest(r.bookFeeds, "pages");

function reverseQueues(record) {
  for (const o of record.bookFeeds.flatMap((leg) => leg.pages).flatMap((page) => page.orders ?? []))
    o.arrival = `${1e9 - o.arrival}`;
}

function editExports(record, from, to) {
  for (const e of record.exports) e.csv = e.csv.replace(from, to);
}

const DESK_SPOILERS = [
  [190, "a shrink is overfilled", resign(ofKind("shrink"), (a) => ({ size: a.size >> 1 }))],
  [191, "a move has more than was left", shrinkForerunners],
  [192, "a taker trades with its owner", resign(hasOptions, (a) => ({ options: a.options | OPTION.acrossOwner }))],
  [192, "a maker that should stay is dropped", resign(hasOptions, (a) => ({ options: a.options | OPTION.cancelTaker }))],
  [192, "a taker is stopped unasked", resign(hasOptions, (a) => ({ options: a.options & OPTION.onlyWhatIsLeft }))],
  [192, "a trading key removes its owner's order", signByTradingKeys],
  [193, "a mass quote leaves the old quotes", resign(ofKind("quote"), () => ({ market: 0 }))],
  [60, "a mass quote ends another market's quotes", resign(ofKind("quote"), () => ({ market: 1 }))],
  [194, "protection pulls late", resign(ofKind("protect"), (a) => ({ limit: a.limit / 4 }))],
  [194, "a pause is cut short", resign(ofKind("protect"), () => ({ pause: 20e6 }))],
  [19, "protection pulls unasked", resign(ofKind("protect"), () => ({ limit: 0 }))],
  [195, "a switch for quotes fires late", resign(ofKind("quotes_after"), (a) => ({ deadline: a.deadline && a.deadline - 5e5 }))],
  [19, "a switch for quotes fires unasked", resign(ofKind("quotes_after"), () => ({ deadline: 0 }))],
  [240, "the feed skips a block", (r) => longestFeed(r).splice(3, 1)],
  [
    240,
    "the feed drops an order",
    (r) =>
      longestFeed(r)
        .find((page) => page.orders?.length)
        .orders.pop(),
  ],
  [240, "the feed ranks orders wrongly", reverseQueues],
  [240, "l4Book skips a block", (r) => longest(r.l4Feeds, "messages").splice(3, 1)],
  [240, "l4Book drops a diff", (r) => longest(r.l4Feeds, "messages").forEach((m) => m.Updates?.book_diffs.pop())],
  [265, "the index skips a block", (r) => longest(r.indexFeeds, "pages").splice(3, 1)],
  [265, "the index never resumes", (r) => r.indexFeeds.forEach((leg) => leg.node === 0 && (leg.pages = []))],
  [265, "an account's stream falls silent", (r) => r.accountFeeds.forEach((leg) => leg.pages.splice(1))],
  [265, "an account's stream goes back", (r) => longest(r.accountFeeds, "pages").reverse()],
  [12, "an account's stream has a false balance", (r) => (longest(r.accountFeeds, "pages")[3].account.balance = "1")],
  [233, "a true receipt is refused", (r) => (r.verifications[0].status = 1)],
  [233, "a receipt cannot be fetched at the end", (r) => (lastFetch(r).status = 1)],
  [233, "a node stays silent about a receipt", (r) => Object.assign(lastFetch(r), { status: 1, said: "deadline_exceeded" })],
  [233, "a receipt is refused at first", (r) => (lastFetch(r).earlier = [{ said: "error: not_kept", at: 0 }])],
  [233, "a receipt is late with no stall", (r) => (lastFetch(r).earlier = [{ said: "deadline_exceeded", at: 0 }])],
  [233, "a node is asked for no receipts", (r) => (r.fetches = r.fetches.filter((f) => f.owedBy !== 0))],
  [232, "a false handover is believed", (r) => addForgery(r, 232, BELIEVED, BELIEVED)],
  [278, "a forgery fools nobody", (r) => addForgery(r, 278, REFUSED, REFUSED)],
  [242, "a statement has a wrong balance", (r) => editExports(r, /[\d.]+,,,,\n$/, "1,,,,\n")],
  [242, "a statement misnames a line", (r) => editExports(r, ",withdrawal,", ",transfer,")],
  [250, "tiers are ignored", (r) => r.decrees.push({ height: 1, changes: "", tiers: [{ volume: "1", maker: "0", taker: "0" }] })],
  [251, "a withdrawal's fee is ignored", (r) => r.decrees.push({ height: 1, changes: "", withdrawalFee: "3" })],
  [252, "an adopted stop ends with its first key", dropAdoptedStops],
];

const BELIEVED = { status: 0, text: JSON.stringify({ destination: FORGED_DESTINATION }), said: "" };
const REFUSED = { status: 1, text: "", said: "error: bad_proof" };
const addForgery = (r, promise, naive, informed) => r.forgeries.push({ promise, name: "a forgery", last: 1, naive, informed });

function misleadClient(record, change) {
  const sound = { naive: BELIEVED, informed: [REFUSED], trueReceipt: { status: 0, text: "{}" }, handovers: [] };
  record.misledClients = [{ promise: 278, isReceipt: true, ...sound, ...change }];
}

const FALSE_HANDOVER = { signed_header: "", next: [] };

function swapHandover(record) {
  record.decrees.push({ height: record.top + 1000, changes: "", leaver: record.genesis.validators[0].key });
  misleadClient(record, { handovers: [FALSE_HANDOVER] });
}

function misleadObserver(record, change) {
  const served = [[record.blocks.get(1).hash]];
  record.misledObservers = [{ isInformed: true, height: 1, falseHash: "false", offers: 3, served, surprises: [], ...change }];
}

function stopOldRelease(record, change) {
  record.decrees.push({ height: record.top + 1, changes: "", protocol: 3 });
  record.questions = record.questions.filter((q) => q.method !== "GetStatus");
  record.outdated = [{ node: 0, at: Infinity, status: 5, said: "upgrade_needed", setAside: [], ...change }];
}

// No run of `calm` has these events, so they are made up, and test only the judge.
const CHANGE_SPOILERS = [
  [278, "a node's false receipt is believed", (r) => misleadClient(r, { informed: [BELIEVED] })],
  [278, "a node's false receipt fools nobody", (r) => misleadClient(r, { naive: REFUSED })],
  [232, "a client keeps a detour", (r) => misleadClient(r, { handovers: [FALSE_HANDOVER, FALSE_HANDOVER] })],
  [232, "a client keeps a false handover for a true one", swapHandover],
  [233, "a detour spoils a true receipt", (r) => misleadClient(r, { trueReceipt: REFUSED })],
  [280, "an observer serves a false block", (r) => misleadObserver(r, { served: [[r.blocks.get(1).hash, "false"]] })],
  [280, "an observer never gets the true block", (r) => misleadObserver(r, { served: [[]] })],
  [280, "an observer is offered no false block", (r) => misleadObserver(r, { offers: 0 })],
  [113, "an old release crashes", (r) => stopOldRelease(r, { status: 2 })],
  [113, "an old release stops early", (r) => stopOldRelease(r, { at: r.loadFrom })],
  [113, "an old release sets data aside", (r) => stopOldRelease(r, { setAside: ["damaged-1"] })],
];

const SPOILERS = [
  ...DESK_SPOILERS,
  ...CHANGE_SPOILERS,
  [
    58,
    "a replacement that filled at once had ended nothing",
    (r) => {
      const placed = new Set(
          [...r.statements.values()]
            .flat(2)
            .filter((o) => o.status === "resting")
            .map((o) => `${o.account}:${o.id}`),
        ),
        firstOutcomes = [...r.statements.values()].flat(2).filter((o) => o.envelope),
        filledAtOnce = new Set(firstOutcomes.filter((o) => o.status === "filled").map((o) => `${o.account}:${o.id}`)),
        actions = r.requests.flatMap((x) => x.actions),
        taker = actions.find((a) => filledAtOnce.has(`${a.account}:${a.id}`) && !a.replaces),
        replacement = actions.find((a) => a.replaces && placed.has(`${a.account}:${a.id}`));
      taker.replaces = replacement.replaces;
    },
  ],
  [
    64,
    "funding is always called partial",
    (r) => {
      for (const q of r.questions) for (const p of q.answer?.assetPositions ?? []) p.position.partialFunding = true;
    },
  ],
  [
    2,
    "another block at one node",
    (r) => {
      r.sightings.findLast((s) => s.list === "fills").hash = "other";
    },
  ],
  [
    3,
    "a node lacks a fill at the end",
    (r) => {
      r.rereads[0].reached = 1;
    },
  ],
  [
    230,
    "a handover that nobody ordered",
    (r) => {
      const { answer } = r.questions.findLast((q) => q.method === "ListHandovers" && q.answer);
      answer.handovers = Array(r.decrees.length + 1).fill(answer.handovers?.[0] ?? {});
    },
  ],
  [279, "a node withholds a header of an ancestry", (r) => r.ancestries[0].headers.pop()],
  [279, "an ancestry skips a header", (r) => r.ancestries.find((a) => a.headers.length > 2).headers.splice(1, 1)],
  [231, "a node has another number of handovers", (r) => r.handoverCounts[0].count++],
  [
    7,
    "an overfill",
    (r) => {
      const { fill, order } = traded(r);
      order.size = Number(fill.size) - 1;
    },
  ],
  [
    9,
    "a fill after expiry",
    (r) => {
      const { block, order } = traded(r);
      order.expiry = block.height - 1;
    },
  ],
  [
    12,
    "a wrong balance",
    (r) => {
      asked(r, "GetAccount", () => true).answer.balance = "1";
    },
  ],
  [
    14,
    "a level is missing",
    (r) => {
      asked(r, "GetDepth", (a) => a.bids?.length).answer.bids.pop();
    },
  ],
  [
    22,
    "a refused transfer is made",
    (r) => {
      paid(r, false).attempts[0].code = "overloaded";
    },
  ],
  [
    84,
    "a refused usdSend is made",
    (r) => {
      Object.assign(paid(r, true).attempts[0], { code: "catching_up", answer: { status: "unavailable" } });
    },
  ],
  [
    34,
    "a transfer is made twice",
    (r) => {
      const { mark } = paid(r, false),
        [h] = [...r.bodies].find(([, b]) => b.includes(mark)),
        k = [...r.bodies.keys()].find((x) => x > h);
      r.bodies.set(k, Buffer.concat([r.bodies.get(k), mark]));
    },
  ],
  [
    35,
    "a receipt is cut",
    (r) => {
      [...r.withdrawals.values()][0][0].amount--;
    },
  ],
  [
    32,
    "the command denies a payment",
    (r) => {
      Object.assign(
        r.commands.find((c) => c.ok),
        { ok: false, said: "refused" },
      );
    },
  ],
  [
    63,
    "a stale status",
    (r) => {
      r.questions.findLast((q) => q.method === "GetStatus" && q.answer && !q.answer.catchingUp).answer.height = "2";
    },
  ],
  [
    67,
    "a stream drops a fill",
    (r) => {
      r.roams[0].legs
        .flatMap((l) => l.pages)
        .find((p) => p.items.length)
        .items.pop();
    },
  ],
  [
    68,
    "a session drops a fill",
    (r) => {
      r.sessions
        .flatMap((s) => s.blocks)
        .find((b) => b.fills.length)
        .fills.pop();
    },
  ],
  [
    70,
    "a change of depth is wrong",
    (r) => {
      r.roams[2].legs
        .flatMap((l) => l.pages)
        .find((p) => p.items.length)
        .items.at(-1).size = "77";
    },
  ],
  [
    72,
    "history drops a fill",
    (r) => {
      asked(r, "ListAccountFills", whole("fills")).answer.fills.splice(1, 1);
    },
  ],
  [
    73,
    "history drops an order",
    (r) => {
      asked(r, "ListOrders", whole("orders")).answer.orders.splice(1, 1);
    },
  ],
  [
    74,
    "a wrong candle",
    (r) => {
      asked(r, "ListCandles", whole("candles")).answer.candles[1].trades = "999";
    },
  ],
  [
    76,
    "an order is denied",
    (r) => {
      asked(r, "GetOrder", (a, q) => a.order?.time > 0 && q.sentAt * 1000 - a.order.time > 6e6).answer.order = null;
    },
  ],
  [
    83,
    "a wrong size in a reply",
    (r) => {
      r.requests
        .flatMap((x) => x.attempts)
        .map((t) => t.answer?.response?.data?.statuses?.[0])
        .find((s) => s?.filled).filled.totalSz = "77";
    },
  ],
  [85, "a repeat of an order that rested is refused", refuseRepeat],
  [
    87,
    "a socket skips a trade",
    (r) => {
      const m = r.feeds.map((f) => f.messages.filter((x) => x.channel === "trades")).find((x) => x.length > 9);
      m[4].data = m[5].data;
    },
  ],
  [87, "a snapshot lacks its newest update", spoilUpdates((items) => items.pop())],
  [87, "a snapshot repeats its oldest update", spoilUpdates((items) => (items[1] = items[0]))],
  [87, "a snapshot begins with a false update", spoilUpdates((items) => (items[0].delta.usdc = "0.000077"))],
  [87, "a snapshot begins with a false fill", spoilSnapshots("userFills", "fills", (items) => (items[0].sequence = 7777))],
  [87, "a node that never failed refuses a snapshot", refuseSnapshot],
  [90, "a book is pushed late", (r) => delayBook(r, ["after", "at"])],
  [90, "a book is read late", (r) => delayBook(r, ["at"])],
  [2, "a status gives another ledger", (r) => spoilStatuses(r, { ledgerRoot: "00" })],
  [14, "a status gives another book", (r) => spoilStatuses(r, { bookDigest: "1" })],
  [4, "a block starts from another ledger", (r) => (lastTrading(r).header.parent = "00")],
  [5, "an honest validator is accused", (r) => accuse(r, undefined)],
  [5, "a liar is accused on false evidence", accuseWithFalseEvidence],
  [12, "too much may be transferred", (r) => (asked(r, "GetAccount", () => true).answer.transferable = "99999999")],
  [39, "no block for 11 s", (r) => delayBlocks(r, 11_000)],
  [39, "a newcomer that votes excuses a halt", (r) => delayNewcomer(r, { votes: true, cutOff: [1] })],
  [39, "a newcomer in doubt alone excuses a halt", (r) => delayNewcomer(r, { votes: false, cutOff: [] })],
  [39, "a newcomer with a true record excuses a halt", (r) => delayNewcomer(r, { votes: false, cutOff: [1], what: "new keys" })],
  [39, "a validator prolongs its doubt by never saying that it votes", prolongDoubt],
  [51, "a healthy node doubts every cancel", (r) => answerCancels(r, { code: "unknown_outcome" })],
  [51, "a healthy node says that it is behind", (r) => answerCancels(r, { code: "catching_up" })],
  [51, "a healthy node hangs up on cancels", hangUpOnCancels("closed", 10)],
  [51, "a healthy node is silent until the storm hangs up", hangUpOnCancels("left", 2000)],
  [51, "takers pass the cancels of a validator that is cut off", passCutOffCancels],
  [53, "blocks are cancel-only for 23 s around a halt", straddleHalt],
  [35, "a pause has no cause", (r) => (asked(r, "GetMarkets", () => true).answer.withdrawalsPausedUntil = "1")],
  [12, "withdrawals are suspended with no cause", suspendWithdrawals],
  [47, "no false block is read", (r) => r.bouts.push("forgery")],
  [232, "no forgery is tried", (r) => r.bouts.push("founders")],
  [40, "no fill for 16 s", (r) => delayBlocks(r, 16_000)],
  [41, "blocks come while all are down", (r) => r.nodes.forEach((_, node) => addSpell(r, node, "down", "kill"))],
  [45, "SIGTERM is ignored", (r) => r.stops.push({ node: 0, at: r.loadTo, status: "SIGKILL" })],
  [46, "a laggard stands still", stallLaggard],
  [47, "a false block commits", commitFalseBlock],
  [68, "a session's proof is spoiled", spoilSessionProof],
  [96, "finished orders are never fetched", leaveGap],
  [103, "a block carries a cancel", carryCancel],
];

// controls gives the names of the spoilings that went unnoticed, and how many were tried.
export function controls(saved) {
  const count = (result, promise) =>
      Object.entries(result.broken).reduce((sum, [rule, b]) => sum + (rule.startsWith(`P${promise} `) ? b.count : 0), 0),
    before = verdict(v8.deserialize(saved));
  const missed = SPOILERS.filter(([promise, , spoil]) => {
    const copy = v8.deserialize(Buffer.from(saved));
    spoil(copy);
    return count(verdict(copy), promise) <= count(before, promise);
  });
  return { tried: SPOILERS.length, missed: missed.map(([, name]) => name) };
}
