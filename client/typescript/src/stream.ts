// One validator's streams, checked. A true item can still be replayed, reordered or hidden, so these require every
// height in order, rising indexes within each, and where it can be had, proof that nothing is left out.

import type { Block, Fill, IndexPrice, Outcome } from "./block.js";
import type { Conn } from "./conn.js";
import { badProof } from "./errors.js";
import { type FillsPage, Format, type OutcomesPage } from "./gen/halyard/v1/exchange_pb.js";
import type { Market } from "./genesis.js";
import { type Address, parseAddress } from "./unit.js";
import { type Leaf, provedFill, provedIndex, provedStatement } from "./verifier.js";
import { breathe } from "./wait.js";

/** One block, and those of its fills that were asked for, in order. */
export interface Fills extends Block {
  fills: Fill[];
}

/** One block, and those of its outcomes that were asked for, in order. */
export interface Outcomes extends Block {
  outcomes: Outcome[];
  /**
   * The block has outcomes, but no validator that answered has kept them. `onOutcomes` also marks a block that has
   * only fills, if the session had to pass over it.
   */
  lost: boolean;
}

/** One block, and every market's index price after it. An empty block changes none, and has none. */
export interface Prices extends Block {
  prices: IndexPrice[];
}

/** Chooses fills or outcomes. An empty list means all. */
export class Filter {
  readonly accounts: Address[]; // sorted
  readonly #accounts: Set<Address>;

  constructor(
    accounts: Address[] = [],
    readonly markets: Market[] = [],
    /** The validator must prove that it leaves nothing out. */
    readonly complete = false,
  ) {
    this.#accounts = new Set(accounts.map(parseAddress));
    this.accounts = [...this.#accounts].sort();
    this.complete ||= accounts.length === 0 && markets.length === 0;
  }

  hasAccount(account: Address): boolean {
    return this.accounts.length === 0 || this.#accounts.has(account);
  }

  hasFill({ market, maker, taker }: Fill): boolean {
    const inMarket = this.markets.length === 0 || this.markets.some((m) => m.index === market);
    return inMarket && (this.hasAccount(maker.account) || this.hasAccount(taker.account));
  }

  /** Whether it wants an account strictly between low and high, where undefined is no bound. */
  hasBetween(low?: Address, high?: Address): boolean {
    const least = this.accounts.find((account) => low === undefined || account > low);
    return this.accounts.length === 0 || (least !== undefined && (high === undefined || least < high));
  }

  /** As a request for fills says it. */
  get names(): { accounts: string[]; markets: string[] } {
    return { accounts: this.accounts, markets: this.markets.map((m) => m.name) };
  }
}

export async function* readBlocks(conn: Conn, height: number, signal: AbortSignal): AsyncGenerator<Block> {
  for await (const claimed of conn.api.streamBlocks({ fromHeight: BigInt(height), format: Format.PROVED }, { signal })) {
    yield await conn.verify(claimed, height++);
  }
}

export async function* readPrices(conn: Conn, height: number, signal: AbortSignal): AsyncGenerator<Prices> {
  for await (const claimed of conn.api.streamIndex({ fromHeight: BigInt(height) }, { signal })) {
    const block = await conn.verify(claimed.block, height++);
    yield { ...block, prices: block.header ? provedIndex(block, claimed.index) : [] };
  }
}

/** How many fills the stream with a signal has proved. It shows progress long before a large block is whole. */
export const checkedFills = new WeakMap<AbortSignal, number>();

/** Its fills count as those of the stream `within`. */
export function readFills(conn: Conn, from: number, filter: Filter, signal: AbortSignal, within = signal): AsyncGenerator<Fills> {
  // Fills are not sorted, so the only proof that none is hidden is to count them all.
  const request = { from: { height: BigInt(from) }, format: Format.PROVED, ...(filter.complete ? {} : filter.names) };
  return readPages(conn, from, conn.api.streamFills(request, { signal }), (block) => {
    const gatherer = gatherFills(block, filter);
    const add = (leaf: Leaf) => {
      gatherer.add(leaf);
      checkedFills.set(within, (checkedFills.get(within) ?? 0) + 1);
    };
    return { ...gatherer, add };
  });
}

export function readOutcomes(conn: Conn, from: number, filter: Filter, signal: AbortSignal): AsyncGenerator<Outcomes> {
  const request = { from: { height: BigInt(from) }, format: Format.PROVED, accounts: filter.accounts, complete: filter.complete };
  return readPages(conn, from, conn.api.streamOutcomes(request, { signal }), (block) => gatherOutcomes(block, filter));
}

export function gatherFills(block: Block, filter: Filter): Gatherer<Fills> {
  const fills: Fill[] = [];
  const due = block.header?.fills.count ?? 0;
  let count = 0;
  return {
    add(leaf) {
      const fill = provedFill(block, leaf);
      if (filter.hasFill(fill)) fills.push(fill);
      count++;
    },
    finish() {
      if (filter.complete && count !== due) throw badProof(`block ${block.height} has ${due} fills, and ${count} came`);
      return { ...block, fills };
    },
  };
}

export function gatherOutcomes(block: Block, filter: Filter): Gatherer<Outcomes> {
  const wanted: Outcome[][] = [];
  let next = 0;
  let previous: Address | undefined;
  // Statements are sorted by account, so those not shown belong to accounts between the ones shown on either side.
  const skipTo = (index: number, account?: Address) => {
    if (filter.complete && index > next && filter.hasBetween(previous, account)) {
      throw badProof(`block ${block.height}: statement ${next} was left out`);
    }
    next = index + 1;
    previous = account;
  };
  return {
    add(leaf) {
      const { account, outcomes } = provedStatement(block, leaf);
      skipTo(leaf.index, account);
      if (filter.hasAccount(account)) wanted.push(outcomes);
    },
    finish() {
      skipTo(block.header?.statements.count ?? 0);
      return { ...block, outcomes: wanted.flat(), lost: false };
    },
  };
}

/** Gathers one block's leaves. It must check each as it comes, which bounds what a liar can send. */
interface Gatherer<B> {
  add(leaf: Leaf): void;
  finish(): B;
}

/** Gives a gatherer some leaves, which must follow the one at index last. It returns the index of the last that it gave. */
async function addLeaves(height: number, leaves: Leaf[], gatherer: Gatherer<unknown>, last = -1): Promise<number> {
  for (const leaf of leaves) {
    if (leaf.index <= last) throw badProof(`block ${height}: item ${leaf.index} came after item ${last}`);
    last = leaf.index;
    gatherer.add(leaf);
    await breathe();
  }
  return last;
}

/** Gathers a block whose leaves have all come at once. */
export async function gatherAll<B>(block: Block, leaves: Leaf[], gatherer: Gatherer<B>): Promise<B> {
  await addLeaves(block.height, leaves, gatherer);
  return gatherer.finish();
}

/** Yields each block whole or not at all, so a stream from the height after the last one yielded has no gap or repeat. */
async function* readPages<B>(
  conn: Conn,
  height: number,
  pages: AsyncIterable<FillsPage | OutcomesPage>,
  gather: (block: Block) => Gatherer<B>,
): AsyncGenerator<B> {
  let gatherer: Gatherer<B> | undefined;
  let last = -1;
  for await (const page of pages) {
    gatherer ??= gather(await conn.verify(page.block, height));
    last = await addLeaves(height, page.leaves, gatherer, last);
    if ((page.next?.height ?? 0) > height) {
      yield gatherer.finish();
      [gatherer, last, height] = [undefined, -1, height + 1];
    }
  }
}
