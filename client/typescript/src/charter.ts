// What decrees have changed since the genesis: see section 8 of protocol/spec/ledger-proofs.md.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Block, Fill } from "./block.js";
import { badProof } from "./errors.js";
import { type Genesis, type Margins, Market, type MarketTerms, type Validator, keysOf } from "./genesis.js";
import type { Address, Micros, Time } from "./unit.js";
import { provedIndex } from "./verifier.js";
import { Reader } from "./wire.js";

const HASH_BYTES = 32;

/** One edition of a network's terms. Charter 0 is the genesis. */
export interface Charter {
  number: number;
  /** That of the first block under it. */
  height: number;
  /** The hash of the decree that made it, in hex. Charters 0 and 1 have none. */
  decree?: string;
  changes: Changes;
}

type MarketSettings = "makerFee" | "takerFee" | "band" | "openInterestCap" | "insurancePerDay";
type RuleSettings = "insuranceShare" | "liquidationFee" | "maxPremium" | "withdrawalShare" | "withdrawalFloor";
type BackstopTerms = "feeShare" | "marginShare" | "slippage" | "cap";

/** Shares are in millionths, and money is in micros. */
export interface Changes {
  protocol?: number;
  listings?: (MarketTerms & { price: Micros; insurancePerDay: Micros })[];
  markets?: ({ name: string } & Partial<Record<MarketSettings, bigint>>)[];
  /** With a `from` of 0, margins begin with their charter. */
  margins?: ({ name: string; from: Time } & Margins)[];
  rules?: Partial<Record<RuleSettings, bigint>>;
  settlements?: { name: string; price: Micros }[];
  payouts?: { to: Address; amount: Micros }[];
  /** Those that are added take the next numbers. Those that retire go by name, or by key. */
  seats?: { add: Validator[]; retire: string[] };
  custodians?: { keys: string[]; threshold: number };
  withdrawalFee?: Micros;
  /** They replace all the earlier ones. */
  feeTiers?: Record<"volume" | "makerFee" | "takerFee", bigint>[];
  /** It replaces any earlier one. `cap` is for each market that `caps` does not name. */
  backstop?: { account: Address; caps: { name: string; cap: Micros }[] } & Record<BackstopTerms, bigint>;
}

/** Every charter, as of a block. The last is pending if its height is beyond the next block's. */
export interface Charters {
  all: Charter[];
  asOf: Block;
}

/** Is a fill's `kind`, but "settlement" if it closed positions in a settled market. The charters must be as new as the fill. */
export function causeOf(fill: Fill, market: Market, { all }: Pick<Charters, "all">): Fill["kind"] | "settlement" {
  const isSettled = all.some(
    ({ height, changes }) => height <= fill.height && changes.settlements?.some(({ name }) => name === market.name),
  );
  const isFree = fill.maker.fee === 0n && fill.taker.fee === 0n;
  return fill.kind === "deleverage" && isSettled && isFree ? "settlement" : fill.kind;
}

/** Checks that proof gives the charters of the ledger after a verified block. */
export function provedCharters(block: Block, proof: Uint8Array): Charter[] {
  const hash = (purpose: string, ...parts: Uint8Array[]) => sha256(concatBytes(utf8ToBytes(purpose), ...parts));
  const { charters, index } = Reader.decode(proof, (r) => {
    const charters = r.span(() => r.list(readEntry));
    const prices = r.span(() => r.list(() => [r.int64(), r.bool()]));
    const held = hash("halyard/charters", r.raw(HASH_BYTES), sha256(charters));
    return { charters, index: concatBytes(prices, hash("halyard/notes", held, r.raw(HASH_BYTES))) };
  });
  try {
    provedIndex(block, index);
  } catch {
    throw badProof(`block ${block.height} has other charters`);
  }
  return decodeCharters(charters);
}

/** Reads a list of charters, and proves nothing. */
export function decodeCharters(encoded: Uint8Array): Charter[] {
  return Reader.decode(encoded, (r) => r.list(readEntry)).map(({ height, decree, terms }, number) => ({
    number,
    height,
    decree: decree.some(Boolean) ? bytesToHex(decree) : undefined,
    changes: Object.assign({}, ...terms.map(({ kind, value }) => kind in TERMS && Reader.decode(value, TERMS[kind]!))),
  }));
}

const readEntry = (r: Reader) => ({
  height: r.uint(),
  decree: r.raw(HASH_BYTES),
  terms: r.list(() => ({ kind: r.uint(), value: r.bytes() })),
});

const readName = (r: Reader) => new TextDecoder().decode(r.bytes());

const readAll = <Name extends string>(r: Reader, ...names: Name[]) =>
  Object.fromEntries(names.map((name) => [name, r.int64()])) as Record<Name, bigint>;

const readGiven = <Name extends string>(r: Reader, ...names: Name[]) =>
  Object.fromEntries(names.flatMap((name) => (r.bool() ? [[name, r.int64()]] : []))) as Partial<Record<Name, bigint>>;

const readMargins = (r: Reader): Margins => ({
  ...readAll(r, "initialMargin", "maintenanceMargin", "minMargin"),
  tiers: r.list(() => readAll(r, "above", "initialMargin", "maintenanceMargin")),
});

/** It leaves out what only other validators need: their addresses and the operator key. */
function readSeat(r: Reader): Validator {
  const [name, region] = Array.from({ length: 6 }, () => readName(r));
  const seat = { name: name!, region: region!, power: r.int64(), ...keysOf(r.hex(HASH_BYTES), r.hex(HASH_BYTES)) };
  r.raw(HASH_BYTES); // its operator's key
  return seat;
}

const MARKET_SETTINGS = ["makerFee", "takerFee", "band", "openInterestCap", "insurancePerDay"] as const;

/** By kind. Any other kind is skipped. */
const TERMS: Record<number, (r: Reader) => Changes> = {
  1: (r) => ({ protocol: r.uint() }),
  3: (r) => ({
    listings: r.list(() => ({ name: readName(r), ...readAll(r, "tick", "lot", "price", ...MARKET_SETTINGS), ...readMargins(r) })),
  }),
  4: (r) => ({ markets: r.list(() => ({ name: readName(r), ...readGiven(r, ...MARKET_SETTINGS) })) }),
  5: (r) => ({ margins: r.list(() => ({ name: readName(r), from: Number(r.int64()), ...readMargins(r) })) }),
  6: (r) => ({ rules: readGiven(r, "insuranceShare", "liquidationFee", "maxPremium", "withdrawalShare", "withdrawalFloor") }),
  7: (r) => ({ settlements: r.list(() => ({ name: readName(r), price: r.int64() })) }),
  8: (r) => ({ payouts: r.list(() => ({ to: r.address(), amount: r.int64() })) }),
  10: (r) => ({ seats: { add: r.list(readSeat), retire: r.list(readName) } }),
  11: (r) => ({ custodians: { keys: r.list(() => r.hex(HASH_BYTES)), threshold: r.uint() } }),
  12: (r) => ({
    ...readGiven(r, "withdrawalFee"),
    ...(r.bool() && { feeTiers: r.list(() => readAll(r, "volume", "makerFee", "takerFee")) }),
  }),
  14: (r) => ({
    backstop: {
      account: r.address(),
      ...readAll(r, "feeShare", "marginShare", "slippage", "cap"),
      caps: r.list(() => ({ name: readName(r), cap: r.int64() })),
    },
  }),
};

/** A validator, with the first height that it signs and, if it retires, the first that it does not. */
export interface Seat extends Validator {
  from: number;
  until?: number;
}

/** Every seat that there has been, or that a pending charter adds, by number. */
export function seatsOf({ validators }: Pick<Genesis, "validators">, { all }: Pick<Charters, "all">): Seat[] {
  const seats: Seat[] = validators.map((founder) => ({ ...founder, from: 1 }));
  for (const { height, changes } of all) {
    const { add = [], retire = [] } = changes.seats ?? {};
    for (const seat of seats) if (retire.includes(seat.name) || retire.includes(seat.key)) seat.until ??= height;
    seats.push(...add.map((newcomer) => ({ ...newcomer, from: height })));
  }
  return seats;
}

/**
 * The genesis as the charters have amended it for the block after theirs. Of a pending charter it has only the
 * listings and settlements, which `Market.status` tells apart. A market that has not changed is the same object as in `known`.
 */
export function termsUnder(known: Genesis, { all, asOf }: Charters): Genesis {
  const founding = known.founding ?? known;
  const markets = new Map(founding.markets.map((market) => [market.name, market]));
  const amend = (name: string, changes: Partial<Market>) => markets.set(name, markets.get(name)!.with(changes));
  for (const { height, changes } of all) {
    const begun = height <= asOf.height + 1;
    for (const listing of changes.listings ?? [])
      markets.set(listing.name, Market.listed(markets.size, listing).with({ status: begun ? "open" : "pending" }));
    for (const { name, price } of changes.settlements ?? [])
      amend(name, { status: begun ? "settled" : "settling", settlementPrice: price / markets.get(name)!.tick });
    if (!begun) continue;
    for (const { name, insurancePerDay: _, ...settings } of changes.markets ?? []) amend(name, settings);
    for (const { name, from, ...margins } of changes.margins ?? []) if (from <= asOf.time) amend(name, margins);
  }
  const textOf = (market?: Market) => JSON.stringify(market, (_, value) => (typeof value === "bigint" ? `${value}` : value));
  const kept = [...markets.values()].map((market, i) =>
    textOf(market) === textOf(known.markets[i]) ? known.markets[i]! : market,
  );
  return kept.every((market, i) => market === known.markets[i]) ? known : { ...known, markets: kept, founding };
}
