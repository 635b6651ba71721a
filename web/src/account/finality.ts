// A validator's history only claims a fill. The browser fetches its proof, and compares the two.

import {
  type Abortable,
  type Address,
  type api,
  type Client,
  type Fill,
  formatMicros,
  type Genesis,
  splitFee,
} from "@halyard-exchange/client";

let turn: Promise<unknown> = Promise.resolve();

/** What a row shows of a fill, and the fill's proof covers. Its time and closed profit are not in the proof. */
type Claim = Pick<
  api.AccountFill,
  "height" | "sequence" | "kind" | "market" | "side" | "taker" | "price" | "size" | "fee" | "haircut"
>;

export const textOf = (c: Claim) =>
  JSON.stringify([String(c.height), c.sequence, c.kind, c.market, c.side, c.taker, c.price, c.size, c.fee, c.haircut]);

function claimOf(genesis: Genesis, fill: Fill, account: Address): Claim | undefined {
  const market = genesis.markets[fill.market]!;
  const taker = fill.taker.account === account;
  if (!taker && fill.maker.account !== account) return undefined;
  const { fee, haircut } = splitFee(fill, taker ? "taker" : "maker");
  return {
    height: BigInt(fill.height),
    sequence: fill.sequence,
    kind: fill.kind,
    market: market.name,
    side: taker === (fill.takerSide === "buy") ? "buy" : "sell",
    taker,
    price: market.formatPrice(fill.price),
    size: market.formatSize(fill.size),
    fee: formatMicros(fee),
    haircut: fill.kind === "deleverage" ? formatMicros(haircut) : "",
  };
}

/**
 * Whether the committed fill at the claim's place is the one claimed. It rejects if no validator proves any there.
 * Proofs take turns, so that a table of them leaves connections free for an order.
 */
export async function isFinal(client: Client, account: Address, claim: Claim, options: Abortable): Promise<boolean> {
  const proof = turn.then(() => client.fill({ height: Number(claim.height), sequence: claim.sequence }, options));
  turn = proof.catch(() => {});
  const truth = claimOf(client.terms, await proof, account);
  return truth !== undefined && textOf(truth) === textOf(claim);
}
