import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { HalyardError, messageOf } from "./errors.js";
import { formatMicros, type Lots, type Micros, MILLION, parseMicros, parseSteps, type Ticks, type Time } from "./unit.js";

/** A network: who validates, what trades, and under which rules. It is a client's only root of trust. */
export interface Genesis {
  /** When the network was founded. */
  time: Time;
  chainId: string;
  /** In hex, as validators print it. */
  hash: string;
  /** The name of the network in its custodians' attestations. */
  attestedChain: string;
  validators: Validator[];
  markets: Market[];
  rules: Rules;
  /** The names under which an Ethereum wallet may sign account actions. Any but `Halyard:` and the chain id is Hyperliquid's too. */
  walletChains: string[];
  /** Set if these are terms that decrees have amended: see `Client.updateTerms`. */
  founding?: Genesis;
}

export interface Validator {
  name: string;
  /** Its ed25519 public key, in hex. */
  key: string;
  /** The key that signs all but its votes, if that is another. */
  nodeKey?: string;
  power: bigint;
  region: string;
}

/** The rules that a client needs. */
export interface Rules {
  /** The least time between two blocks that trade. */
  blockInterval: Time;
  /** How far behind and ahead of its block's time an ID may be. */
  nonceBehind: Time;
  nonceAhead: Time;
  /** How many blocks ahead an order may expire. */
  maxLifetime: number;
  minOrderValue: Micros;
  minDeposit: Micros;
  /** An account may have one open order for each so much of its equity. */
  equityPerOrder: Micros;
}

/** The margins, in millionths, of the part of a position that is worth more than `above`. */
export interface Tier {
  above: Micros;
  initialMargin: bigint;
  maintenanceMargin: bigint;
}

export type Margins = Pick<Market, "initialMargin" | "maintenanceMargin" | "minMargin" | "tiers">;

export type MarketTerms = Margins & Pick<Market, "name" | "tick" | "lot" | "band" | "makerFee" | "takerFee" | "openInterestCap">;

/** One perpetual contract, and the exact conversions between its decimals and what is signed. */
export class Market {
  readonly name: string;
  /** The price step, per contract. */
  readonly tick: Micros;
  /** The size step, in millionths of a contract. */
  readonly lot: bigint;
  /** These are shares of notional, in millionths. A negative fee is a rebate. */
  readonly initialMargin: bigint;
  readonly maintenanceMargin: bigint;
  readonly band: bigint;
  readonly makerFee: bigint;
  readonly takerFee: bigint;
  /** The higher margins of large positions, smallest first. */
  readonly tiers: readonly Tier[];
  /** A position's least maintenance margin, and half its least initial margin. */
  readonly minMargin: Micros;
  /** No trade may raise the value of all long positions, at the index, above it. */
  readonly openInterestCap: Micros;
  /** A pending market's listing has yet to begin. In one that is settling, positions can only be reduced. */
  readonly status: "pending" | "open" | "settling" | "settled" = "open";
  readonly settlementPrice?: Ticks;

  constructor(
    /** What orders and fills call it. */
    readonly index: number,
    file: MarketFile,
  ) {
    this.name = file.name;
    this.tick = positive("tick", parseMicros(file.tick));
    this.lot = positive("lot", parseMicros(file.lot));
    this.initialMargin = parseMicros(file.initial_margin);
    this.maintenanceMargin = parseMicros(file.maintenance_margin);
    this.band = parseMicros(file.band);
    this.makerFee = parseMicros(file.maker_fee);
    this.takerFee = parseMicros(file.taker_fee);
    this.tiers = (file.tiers ?? []).map((tier) => ({
      above: parseMicros(tier.above),
      initialMargin: parseMicros(tier.initial_margin),
      maintenanceMargin: parseMicros(tier.maintenance_margin),
    }));
    this.minMargin = parseMicros(file.min_margin);
    this.openInterestCap = parseMicros(file.open_interest_cap);
  }

  /** A market that a decree has listed. */
  static listed(index: number, terms: MarketTerms): Market {
    return Object.assign(Object.create(Market.prototype) as Market, { index, status: "open" }, terms);
  }

  /** A copy with some terms changed. */
  with(changes: Partial<Market>): Market {
    return Object.assign(Object.create(Market.prototype) as Market, this, changes);
  }

  /** Reads dollars. It throws `off_tick` rather than round. */
  parsePrice(text: string): Ticks {
    return parseSteps(text, this.tick, "off_tick");
  }

  /** Reads contracts. It throws `bad_size` rather than round. */
  parseSize(text: string): Lots {
    return parseSteps(text, this.lot, "bad_size");
  }

  formatPrice(price: Ticks): string {
    return formatMicros(price * this.tick);
  }

  formatSize(size: Lots): string {
    return formatMicros(size * this.lot);
  }

  /** The value of size at price. Genesis sees to it that this is whole. */
  notional(price: Ticks, size: Lots): Micros {
    return (price * this.tick * size * this.lot) / MILLION;
  }
}

type MarginsFile = Record<"initial_margin" | "maintenance_margin", string>;

type MarketFile = Record<
  "name" | "tick" | "lot" | "band" | "maker_fee" | "taker_fee" | "min_margin" | "open_interest_cap",
  string
> &
  MarginsFile & { tiers?: (MarginsFile & { above: string })[] };

interface GenesisFile {
  chain_id: string;
  time?: string;
  validators: { name: string; key: string; node_key?: string; power: number; region?: string }[];
  markets: MarketFile[];
  custodians?: { founding?: string };
  eip712?: { chains?: string[] };
  rules: Record<"block_interval_us" | "nonce_behind_us" | "nonce_ahead_us" | "max_lifetime_blocks", number> &
    Record<"min_order_value" | "min_deposit" | "equity_per_order", string>;
}

/** Reads a genesis file, which must come from someone you trust. It throws `bad_genesis`. */
export function parseGenesis(json: string): Genesis {
  try {
    const { chain_id, time, validators, markets, rules, eip712, custodians } = JSON.parse(json.trimStart()) as GenesisFile;
    if (!chain_id) throw new Error("it has no chain_id");
    return {
      chainId: chain_id,
      hash: hashOf(json),
      time: time ? Date.parse(time) * 1000 : 0,
      attestedChain: custodians?.founding ? `${chain_id}/${custodians.founding}` : chain_id,
      validators: readValidators(validators),
      markets: markets.map((market, index) => new Market(index, market)),
      walletChains: eip712?.chains ?? [],
      rules: {
        blockInterval: positive("block_interval_us", rules.block_interval_us),
        nonceBehind: positive("nonce_behind_us", rules.nonce_behind_us),
        nonceAhead: positive("nonce_ahead_us", rules.nonce_ahead_us),
        maxLifetime: positive("max_lifetime_blocks", rules.max_lifetime_blocks),
        minOrderValue: parseMicros(rules.min_order_value),
        minDeposit: parseMicros(rules.min_deposit),
        equityPerOrder: parseMicros(rules.equity_per_order),
      },
    };
  } catch (cause) {
    throw new HalyardError("bad_genesis", messageOf(cause), { cause });
  }
}

/** A node key of zeros stands for none. */
export function keysOf(key: string, nodeKey = key): Pick<Validator, "key" | "nodeKey"> {
  return nodeKey === key || /^0+$/.test(nodeKey) ? { key } : { key, nodeKey };
}

function readValidators(file: GenesisFile["validators"]): Validator[] {
  const keys = file.map((v) => v.key.toLowerCase()).filter((key) => /^[0-9a-f]{64}$/.test(key));
  if (file.length === 0 || new Set(keys).size !== file.length) throw new Error("it needs validators, each with a key of its own");
  return file.map(({ name, node_key, power, region = "" }, i) => ({
    name,
    ...keysOf(keys[i]!, node_key?.toLowerCase()),
    power: BigInt(positive("power", power)),
    region,
  }));
}

function positive<N extends number | bigint>(name: string, n: N): N {
  if (!(n > 0 && n <= Number.MAX_SAFE_INTEGER)) throw new Error(`${name} is ${n}`);
  return n;
}

// Validators hash their own compact writing of the file, in which an empty list is null. A file that was written
// some other way gets another hash here, and so may be refused wrongly, but is never accepted wrongly.
function hashOf(json: string): string {
  const compact = json.replace(
    /("(?:[^"\\]|\\.)*")|(\[\s*\])|\s+/g,
    (_, text?: string, emptyList?: string) => text ?? (emptyList ? "null" : ""),
  );
  return bytesToHex(sha256(utf8ToBytes(compact)));
}

/** Finds a market, or throws `unknown_market`. */
export function marketNamed(genesis: Genesis, name: string): Market {
  const market = genesis.markets.find((m) => m.name === name);
  if (!market)
    throw new HalyardError("unknown_market", `no market is named "${name}"; if a decree has listed it, call updateTerms first`);
  return market;
}
