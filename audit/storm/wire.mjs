// Encoding, signing and proofs, written from docs/api alone.
import crypto from "node:crypto";

export const H = (...parts) => crypto.createHash("sha256").update(Buffer.concat(parts)).digest();
const cat = (...parts) => Buffer.concat(parts);
const NONE = Buffer.alloc(0);
const need = (ok, why) => {
  if (!ok) throw new Error(why);
};
export const base64 = (text) => Buffer.from(text ?? "", "base64");

export function uint(value) {
  const out = [];
  let n = BigInt(value);
  for (; n > 127n; n >>= 7n) out.push(Number(n & 127n) | 128);
  return Buffer.from([...out, Number(n)]);
}
export const bytes = (b) => cat(uint(b.length), b);
export const int = (n) => uint(BigInt(n) < 0n ? -2n * BigInt(n) - 1n : 2n * BigInt(n));
export const hex = (text) => Buffer.from(text, "hex");

class Reader {
  constructor(buffer) {
    this.buffer = buffer;
    this.at = 0;
  }
  get done() {
    return this.at === this.buffer.length;
  }
  take(n) {
    need(this.at + n <= this.buffer.length, "cut short");
    return this.buffer.subarray(this.at, (this.at += n));
  }
  big() {
    for (let n = 0n, shift = 0n; ; shift += 7n) {
      const byte = this.take(1)[0];
      n |= BigInt(byte & 127) << shift;
      if (byte < 128) return n;
    }
  }
  uint() {
    return Number(this.big());
  }
  int() {
    const n = this.big();
    return n & 1n ? -(n + 1n) / 2n : n / 2n;
  }
  hex(n) {
    return this.take(n).toString("hex");
  }
  end(value) {
    need(this.done, "bytes left over");
    return value;
  }
}

// Merkle trees.

const leafHash = (item) => H(Buffer.of(0), item);
const parentHash = (left, right) => H(Buffer.of(1), left, right);

export function root(items) {
  let level = items.map(leafHash);
  if (level.length === 0) return Buffer.alloc(32);
  while (level.length > 1) {
    const up = [];
    for (let i = 0; i < level.length; i += 2) up.push(level[i + 1] ? parentHash(level[i], level[i + 1]) : level[i]);
    level = up;
  }
  return level[0];
}

// provenItem returns the leaf's bytes if its path leads to the root of the header's list.
export function provenItem(leaf, list) {
  const item = base64(leaf.item),
    path = new Reader(base64(leaf.path));
  let index = leaf.index ?? 0,
    count = list.count,
    node = leafHash(item);
  need(index < count, "the leaf is beyond the count");
  for (; count > 1; index >>= 1, count = (count + 1) >> 1) {
    if (index & 1) node = parentHash(path.take(32), node);
    else if (index + 1 < count) node = parentHash(node, path.take(32));
  }
  need(path.done && node.toString("hex") === list.root, "the path does not lead to the root");
  return item;
}

// Keys and envelopes.

const PRIVATE_PREFIX = Buffer.from("302e020100300506032b657004220420", "hex");
const PUBLIC_PREFIX = Buffer.from("302a300506032b6570032100", "hex");
const addressOf = (key) => H(key).subarray(0, 20);

export function keyFromSeed(seed) {
  const secret = crypto.createPrivateKey({ key: cat(PRIVATE_PREFIX, seed), format: "der", type: "pkcs8" });
  const key = crypto.createPublicKey(secret).export({ format: "der", type: "spki" }).subarray(-32);
  return { secret, key, address: addressOf(key).toString("hex") };
}

export const LIMIT = 0,
  POST_ONLY = 1,
  IOC = 2,
  FOK = 3,
  DEADLINE = 2 ** 50;

export const STOP = 1,
  TAKE_PROFIT = 2,
  ENTRY = 1,
  ENTRY_EXIT = 2;

export const MONEY = ["transfer", "open_subaccount", "withdrawal", "deposit"];
export const OPTION = { onlyWhatIsLeft: 1, cancelTaker: 2, cancelBoth: 4, acrossOwner: 8 };
export const isCancel = (a) => ["cancel", "cancel_name", "cancel_market", "cancel_all", "shrink", "quote"].includes(a.kind);

export function encodeAction(a) {
  switch (a.kind) {
    case "cancel":
      return cat(uint(2), uint(a.target));
    case "cancel_name":
      return cat(uint(3), hex(a.name));
    case "cancel_market":
      return cat(uint(4), uint(a.market));
    case "cancel_all":
      return uint(5);
    case "cancel_after":
      return cat(uint(6), int(a.deadline));
    case "shrink":
      return cat(uint(8), uint(a.order), uint(a.size));
    case "quote":
      return cat(uint(9), uint(a.market));
    case "quotes_after":
      return cat(uint(10), int(a.deadline));
    case "protect":
      return cat(uint(11), int(a.limit), int(a.window), int(a.pause));
    case "options":
      return cat(uint(15), uint(a.flags));
    case "deposit":
      return cat(uint(16), uint(a.number), hex(a.to), int(a.amount), uint(1), uint(0), a.attestation);
    case "withdrawal":
      return cat(uint(17), int(a.amount), bytes(Buffer.from(a.destination)));
    case "transfer":
      return cat(uint(18), hex(a.to), int(a.amount));
    case "open_subaccount":
      return cat(uint(19), uint(a.n), int(a.amount));
    case "grant":
      return cat(uint(20), hex(a.key), int(a.until));
    case "revoke":
      return cat(uint(21), hex(a.key));
    case "decree":
      return cat(uint(25), a.decree);
    case "open_vault":
      return cat(
        uint(26),
        bytes(Buffer.from(a.name)),
        uint(0),
        ...[a.amount, a.lock, a.commission, a.costLimit, a.lossLimit].map(int),
      );
    case "vault_deposit":
      return cat(uint(27), hex(a.vault), int(a.amount));
    case "vault_withdrawal":
      return cat(uint(28), hex(a.vault), int(a.amount), int(a.closingCost));
    case "configure_vault":
      return cat(uint(29), hex(a.vault), uint(a.takesDeposits), uint(a.alwaysCloses));
    case "distribute":
      return cat(uint(30), hex(a.vault), int(a.amount));
    case "approve_builder":
      return cat(uint(31), hex(a.builder), int(a.rate), hex(a.key));
    case "register_referrer":
      return cat(uint(32), bytes(Buffer.from(a.code)));
    case "set_referrer":
      return cat(uint(33), bytes(Buffer.from(a.code)));
    case "claim_rewards":
      return uint(34);
  }
  const link = a.twap ? 3 : a.link ? (a.trigger ?? 0) + 4 * a.link : 0;
  const flags =
    a.side |
    (a.style << 1) |
    (a.reduceOnly ? 8 : 0) |
    ((link ? 3 : (a.trigger ?? 0)) << 4) |
    (a.replaces ? 64 : 0) |
    (a.name ? 128 : 0);
  return cat(
    uint(1),
    Buffer.of(flags),
    link ? Buffer.of(link) : NONE,
    uint(a.market),
    uint(a.price),
    uint(a.size),
    uint(a.expiry),
    a.trigger ? uint(a.triggerPrice) : NONE,
    a.twap ? cat(uint(a.twap.slices), uint(a.twap.seconds), uint(a.twap.slippage), Buffer.of(0)) : NONE,
    a.replaces ? uint(a.replaces) : NONE,
    a.name ? hex(a.name) : NONE,
  );
}

export const signed = (chainID, signer, purpose, ...content) =>
  crypto.sign(null, cat(bytes(Buffer.from(purpose)), bytes(Buffer.from(chainID)), ...content), signer.secret);

// spell gives an action as an envelope has it. A mass quote, of which the storm puts one in an envelope, spells its levels as a ladder.
function spell(action, _, actions) {
  if (action.kind !== "quote") return action.isLevel ? NONE : encodeAction(action);
  const levels = actions.filter((a) => a.isLevel);
  const steps = levels.map((level, i) => cat(int(level.price - (levels[i - 1]?.price ?? 0)), uint(2 * level.size + level.side)));
  return cat(encodeAction(action), uint(levels.length), levels.length ? uint(levels[0].expiry) : NONE, ...steps);
}

// envelope is of form 2 if the signer's `address` is not its key's own.
export function envelope(chainID, signer, nonce, actions) {
  const encoded = actions.map(encodeAction),
    account = hex(signer.address),
    own = account.equals(addressOf(signer.key));
  const signature = signed(chainID, signer, "halyard/envelope", account, uint(nonce), uint(actions.length), root(encoded));
  return cat(
    uint(own ? 1 : 2),
    signer.key,
    own ? NONE : account,
    uint(nonce),
    uint(actions.length),
    signature,
    ...actions.map(spell),
  );
}

export const attest = (chainID, custodian, { number, to, amount }) =>
  signed(chainID, custodian, "halyard/deposit", uint(number), hex(to), int(amount));
export const subaccount = (owner, n) =>
  H(Buffer.from("halyard/subaccount"), hex(owner), Buffer.of(n >> 8, n & 255))
    .subarray(0, 20)
    .toString("hex");

export function vaultAddress(leader, id) {
  const number = Buffer.alloc(8);
  number.writeBigUInt64BE(BigInt(id));
  return H(Buffer.from("halyard/vault"), hex(leader), number).subarray(0, 20).toString("hex");
}

// Commits.

// fields splits a protobuf message into lists of values, by field number.
export function fields(message) {
  const out = {},
    r = new Reader(message);
  while (!r.done) {
    const tag = r.uint(),
      type = tag & 7;
    need(type === 0 || type === 2, "an unexpected protobuf wire type");
    (out[tag >> 3] ??= []).push(type === 0 ? r.big() : r.take(r.uint()));
  }
  return out;
}
export const field = (number, b) => cat(uint((number << 3) | 2), bytes(b));
export const varint = (number, value) => cat(uint(number << 3), uint(value));
export function fixed64(number, value) {
  const b = Buffer.alloc(9, (number << 3) | 1);
  b.writeBigInt64LE(value, 1);
  return b;
}

// trust gives what a proof is checked against: a record's genesis, and the changes of seats that its operators order.
export const trust = ({ genesis, decrees = [] }) => ({
  chainID: genesis.chain_id,
  founders: genesis.validators,
  decrees,
  known: [],
});

// seatsAt lists the seats by number, each with its power at a height.
export function seatsAt({ founders, decrees, known }, height) {
  const changes = decrees.filter((d) => (d.seat || d.leaver) && d.height <= height);
  return (known[changes.length] ??= [...founders, ...changes.flatMap((d) => d.seat ?? [])].map((v) => {
    const key = Buffer.from(v.key, "hex");
    const verifier = crypto.createPublicKey({ key: cat(PUBLIC_PREFIX, key), format: "der", type: "spki" });
    return {
      key,
      address: addressOf(key).toString("hex"),
      verifier,
      power: changes.some((d) => d.leaver === v.key) ? 0 : v.power,
    };
  }));
}

export const inSetOrder = (members) => members.toSorted((a, b) => b.power - a.power || Buffer.compare(H(a.key), H(b.key)));

// hashOfSet is CometBFT's hash of some validators.
export const hashOfSet = (members) =>
  root(inSetOrder(members).map(({ key, power }) => cat(field(1, field(1, key)), Buffer.of(16), uint(power))));

// headerHash is the hash of a CometBFT header, given its fields.
export function headerHash(head) {
  const items = [];
  for (let n = 1; n <= 14; n++) {
    const value = head[n]?.[0] ?? NONE;
    if (n === 1 || n === 4 || n === 5) items.push(value);
    else if (n === 3) items.push(cat(Buffer.of(8), uint(value)));
    else items.push(value.length ? field(1, value) : NONE);
  }
  return root(items);
}

// provenHeader checks a signed header, and throws unless over two thirds of its height's validators signed it.
export function provenHeader(trusted, signedHeader) {
  const signed = fields(base64(signedHeader));
  const head = fields(signed[1][0]),
    commit = fields(signed[2][0]);
  const height = commit[1][0],
    round = commit[2]?.[0] ?? 0n,
    blockID = commit[3][0];
  need(head[2][0].toString() === trusted.chainID && head[3][0] === height, "the wrong chain or height");

  const hash = fields(blockID)[1][0];
  need(headerHash(head).equals(hash), "the commit is for another header");

  const seats = seatsAt(trusted, height);
  const total = seats.reduce((sum, seat) => sum + seat.power, 0);
  const voters = new Set();
  let power = 0;
  for (const entry of commit[4]) {
    const vote = fields(entry);
    if (vote[1]?.[0] !== 2n) continue;
    const address = vote[2][0].toString("hex"),
      validator = seats.find((seat) => seat.address === address);
    const message = bytes(
      cat(
        Buffer.of(8, 2),
        fixed64(2, height),
        round ? fixed64(3, round) : NONE,
        field(4, blockID),
        field(5, vote[3][0]),
        field(6, Buffer.from(trusted.chainID)),
      ),
    );
    if (!validator || voters.has(address) || !crypto.verify(null, message, validator.verifier, vote[4][0])) continue;
    voters.add(address);
    power += validator.power;
  }
  need(3 * power > 2 * total, `only ${power} of ${total} signed`);

  const block = {
    height: Number(height),
    round: Number(round),
    power,
    hash: hash.toString("hex"),
    previous: fields(head[5]?.[0] ?? NONE)[1]?.[0].toString("hex") ?? "",
    header: null,
    mayOpen: head[7][0].equals(H()) && !(head[13]?.[0] ?? H()).equals(H()),
    timelines: timelinesIn(head[11]?.[0] ?? NONE),
  };
  return { block, head };
}

// timelinesIn gives each timeline that an app hash lists as the height and hash of its last block kept, and its ID.
function timelinesIn(appHash) {
  if (appHash.length <= 32 || appHash.at(-1) !== 0xff) return undefined;
  const end = appHash.length - 5;
  const count = appHash.readUInt32BE(end);
  const starts = [];
  for (let at = end - 40 * Math.min(count, 24); at < end; at += 40)
    starts.push(
      `${appHash.readBigUInt64BE(at)} ${appHash.toString("hex", at + 8, at + 24)} ${appHash.toString("hex", at + 24, at + 32)}`,
    );
  return { count, starts };
}

// namedBy gives a header's own height and hash, and by height those of the earlier blocks that it names.
export function namedBy(signedHeader) {
  const head = fields(fields(base64(signedHeader))[1][0]);
  const height = Number(head[3][0]);
  const named = new Map([[height - 1, fields(head[5][0])[1]?.[0].toString("hex")]]);
  const appHash = head[11][0];
  for (let k = 1; k <= 4 && appHash.length >= 160; k++) {
    const link = appHash.subarray(32 * k, 32 * k + 32);
    if (link.some(Boolean)) named.set(32 ** k * Math.floor((height - 1) / 32 ** k), link.toString("hex"));
  }
  return { height, hash: headerHash(head).toString("hex"), named };
}

// provenBlock checks a BlockProof.
export function provenBlock(trusted, proof) {
  const { block, head } = provenHeader(trusted, proof.signedHeader);
  const raw = base64(proof.header),
    dataHash = head[7][0];
  if (raw.length === 0) {
    need(dataHash.equals(H()), "a block with transactions was served as empty");
    return block;
  }
  const r = new Reader(raw),
    list = () => ({ root: r.hex(32), count: r.uint() });
  block.header = r.end({
    height: r.uint(),
    time: Number(r.int()),
    kind: r.uint(),
    parent: r.hex(32),
    body: r.hex(32),
    ledger: r.hex(32),
    fills: list(),
    withdrawals: list(),
    statements: list(),
    bookOrders: r.uint(),
    bookDigest: r.big(),
  });
  Object.assign(block.header, { reset: block.header.kind === 1, cancelOnly: block.header.kind === 2 });
  need(block.header.height === block.height, "the two headers differ in height");
  need(
    root([H(raw), Buffer.from(block.header.body, "hex"), base64(proof.certificateHash)]).equals(dataHash),
    "the commit does not cover the header",
  );
  return block;
}

export function decodeFill(item) {
  const r = new Reader(item),
    party = () => ({ account: r.hex(20), order: r.uint(), fee: r.int() });
  return r.end({
    kind: r.uint(),
    market: r.uint(),
    takerSide: r.uint(),
    price: r.int(),
    size: r.int(),
    maker: party(),
    taker: party(),
  });
}

const STATUSES = ["resting", "armed", "filled", "cancelled", "expired", "dropped", "done", "refused", "waiting"];

// The list also has its account as a property, since a fence has no outcome to tell it.
export function decodeStatement(item) {
  const r = new Reader(item),
    account = r.hex(20),
    first = r.uint(),
    outcomes = [];
  for (let k = 0, n = r.uint(); k < n; k++) {
    const outcome = { account, sequence: first + k, id: r.uint(), status: STATUSES[r.uint()], reason: r.uint(), filled: r.int() },
      flags = r.uint();
    outcomes.push({ ...outcome, name: flags & 1 ? r.hex(16) : "", envelope: flags & 2 ? r.hex(8) : "" });
  }
  return r.end(Object.assign(outcomes, { account }));
}

export function decodeWithdrawal(item) {
  const r = new Reader(item);
  return r.end({ number: r.uint(), account: r.hex(20), id: r.uint(), amount: r.int(), destination: r.take(r.uint()).toString() });
}

// provenIndex gives each market's index in ticks, if the header's ledger root covers it. The list's `stale` is by market too.
export function provenIndex(text, header) {
  const raw = base64(text),
    r = new Reader(raw);
  need(H(Buffer.from("halyard/index"), raw).toString("hex") === header.ledger, "the header does not cover the index");
  const markets = Array.from({ length: r.uint() }, () => ({ price: r.int(), isStale: r.uint() === 1 }));
  return Object.assign(
    markets.map((m) => m.price),
    { stale: markets.map((m) => m.isStale) },
  );
}

// provenCharters gives each charter's first height and decree, if the header's ledger root covers them.
export function provenCharters(text, header) {
  const raw = base64(text),
    r = new Reader(raw);
  const charters = Array.from({ length: r.uint() }, () => {
    const charter = { height: r.uint(), decree: r.hex(32) };
    for (let terms = r.uint(); terms > 0; terms--) [r.uint(), r.take(r.uint())];
    return charter;
  });
  const held = H(Buffer.from("halyard/charters"), raw.subarray(-64, -32), H(raw.subarray(0, r.at)));
  const rest = H(Buffer.from("halyard/notes"), held, raw.subarray(-32));
  return H(Buffer.from("halyard/index"), raw.subarray(r.at, -64), rest).toString("hex") === header.ledger ? charters : null;
}

// micros reads a decimal string as millionths.
export function micros(decimal) {
  const [whole, part = ""] = decimal.replace("-", "").split(".");
  need(part.length <= 6, `${decimal} is not a whole number of millionths`);
  return (decimal.startsWith("-") ? -1n : 1n) * BigInt(whole + part.padEnd(6, "0"));
}

// reportsIn lists the validators' reports in a block's body.
export function reportsIn(body) {
  const UNSETTLED = 2,
    r = new Reader(body);
  for (let tips = r.uint(); tips > 0; tips--) [r.uint(), r.uint(), r.take(32)];
  return Array.from({ length: r.uint() }, () => {
    const [validator, time] = [r.uint(), Number(r.int())];
    const prices = Array.from({ length: r.uint() }, () => r.int());
    const [, , , flags] = [r.uint(), r.uint(), r.uint(), r.uint(), r.take(64)];
    return { validator, time, prices, isSettled: !(flags & UNSETTLED) };
  });
}

// isQuorum is whether those who made some reports have over two thirds of the power.
export function isQuorum(seats, reports) {
  const power = (some) => some.reduce((sum, seat) => sum + Number(seat.power), 0);
  return 3 * power(seats.filter((_, v) => reports.some((r) => r.validator === v))) > 2 * power(seats);
}

// REASONS are the names of the refusal codes, by number, from docs/api/refusals.md.
export const REASONS =
  `none malformed too_large bad_signature replayed nonce_too_old nonce_too_new unknown_account key_not_allowed
  unknown_market off_tick bad_price bad_size below_minimum expired expiry_too_far insufficient_margin
  outside_band would_cross no_liquidity nothing_to_reduce self_trade too_many_orders rate_limited
  block_full order_closed replaced dead_man reserved stale_prices insufficient_funds bad_amount
  bad_leverage bad_deposit too_many_keys book_reset overloaded catching_up not_kept bad_request
  not_triggered match_limit position_closed sibling_filled entry_unfilled exit_refused open_interest_cap
  withdrawals_paused withdrawal_limit settling cancel_only placements_shed unknown_outcome protection
  order_unseen unknown_vault not_for_vault vault_locked vault_closed vault_busy vault_limit
  leader_stake too_many_vaults too_many_builders unknown_code code_taken already_set`.split(/\s+/);
