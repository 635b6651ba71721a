import type { Address, api } from "@halyard-exchange/client";
import { memo } from "react";
import { type Answer, ONCE, STEADY, usePoll } from "../data/poll";
import { link } from "../data/route";
import { useSession } from "../data/session";
import { asText } from "../parts/files";
import { dateTime, isoTime, priceOf, signed, sizeOf, tone, usd, words } from "../parts/format";
import { isFinal, textOf } from "./finality";
import { type History, Paged } from "./Paged";

const FILLS: History<api.AccountFill> = {
  what: "fills",
  empty: "No fills yet.",
  headings: ["<Market", "<Side", "Price", "Size", "Fee", "Closed P&L", "<Role", "<Time", "Proof"],
  periodMs: STEADY,
  list: async (client, request, options) => {
    const { fills, coverage } = await client.query.listAccountFills(request, options);
    // A true fill that is listed twice must not count twice.
    return { items: [...new Map(fills.map((fill) => [textOf(fill), fill])).values()], coverage };
  },
  columns: {
    time: (fill) => isoTime(fill.time),
    block: (fill) => fill.height,
    sequence: (fill) => fill.sequence,
    kind: (fill) => fill.cause || fill.kind,
    market: (fill) => fill.market,
    side: (fill) => fill.side,
    role: (fill) => (fill.taker ? "taker" : "maker"),
    price: (fill) => fill.price,
    size: (fill) => fill.size,
    fee: (fill) => fill.fee,
    haircut: (fill) => fill.haircut,
    closed_pnl: (fill) => fill.closedPnl,
    order_id: (fill) => asText(fill.orderId),
    client_id: (fill) => asText(fill.clientId),
  },
};

export const Fills = memo(function Fills({ address }: { address: Address }) {
  return (
    <Paged history={FILLS} address={address}>
      {(fill) => <Row key={textOf(fill)} address={address} fill={fill} />}
    </Paged>
  );
});

function Row({ address, fill }: { address: Address; fill: api.AccountFill }) {
  const market = useSession().client.market(fill.market);
  const final = usePoll(ONCE, (client, options) => isFinal(client, address, fill, options), [address, textOf(fill)]);
  const { mark, tone: markTone, hint } = verdict(final);
  return (
    <tr className={final.data === false ? "forged" : undefined}>
      <td className="left">{market.name}</td>
      <td className={fill.side === "buy" ? "left buy" : "left sell"}>{words(fill.side)}</td>
      <td>{priceOf(market, fill.price)}</td>
      <td>{sizeOf(market, fill.size)}</td>
      <td>{Number(fill.haircut) ? haircutOf(fill) : usd(fill.fee)}</td>
      <td className={tone(fill.closedPnl)}>{Number(fill.closedPnl) ? signed(usd(fill.closedPnl)) : "–"}</td>
      <td className="left">{`${fill.taker ? "Taker" : "Maker"}${(fill.cause || fill.kind) === "trade" ? "" : `, ${(fill.cause || fill.kind).replaceAll("_", " ")}`}`}</td>
      <td className="left">{dateTime(fill.time)}</td>
      <td>
        <a className={markTone} title={hint} href={link.fill(fill.height, fill.sequence)}>
          {mark}
        </a>
      </td>
    </tr>
  );
}

/** A fill with a haircut has no fee, so the two can share a column. */
function haircutOf({ haircut }: api.AccountFill) {
  return haircut.startsWith("-") ? `${usd(haircut.slice(1))} of loss covered` : `${usd(haircut)} haircut`;
}

function verdict({ data, problem }: Answer<boolean>) {
  if (data)
    return {
      mark: "✓ Final",
      tone: "good",
      hint: "This browser verified it against its block's commit. The time and P&L are the validator's word.",
    };
  if (data === false)
    return {
      mark: "✕ Forged",
      tone: "bad",
      hint: "The committed block holds another fill. This validator is lying: use another.",
    };
  if (problem)
    return { mark: "Unproven", tone: "bad", hint: `No validator has proved it, so do not count on it. ${problem.text}` };
  return { mark: "Verifying…", tone: "waiting", hint: "Checking its block's commit" };
}
