import type { Market } from "@halyard-exchange/client";
import { memo } from "react";
import { lacksBlocks } from "../account/coverage";
import { STEADY, usePoll } from "../data/poll";
import { link } from "../data/route";
import { clock, priceOf, sizeOf } from "../parts/format";
import { Pending } from "../parts/Table";

const ROWS = 40;

/** The market's latest trades, on the validator's word. Each leads to its proof. */
export const Tape = memo(function Tape({ market }: { market: Market }) {
  const tape = usePoll(
    STEADY,
    (client, options) => client.query.listTrades({ market: market.name, range: { limit: ROWS } }, options),
    [market],
  );
  return (
    <>
      {!tape.data && <Pending answer={tape} what="trades" />}
      {lacksBlocks(tape.data?.coverage) && <p className="note gaps">Some trades may be missing.</p>}
      {tape.data?.trades.length === 0 && !lacksBlocks(tape.data.coverage) && <p className="notice">No trades yet.</p>}
      <div className={tape.problem ? "tape scroll stale" : "tape scroll"}>
        {tape.data?.trades.map((trade, rank) => (
          <a key={rank} className="line" href={link.fill(trade.height, trade.sequence)} tabIndex={rank ? -1 : 0}>
            <span className={trade.takerSide === "buy" ? "buy" : "sell"}>{priceOf(market, trade.price)}</span>
            <span>{sizeOf(market, trade.size)}</span>
            <span>{clock(trade.time)}</span>
          </a>
        ))}
      </div>
    </>
  );
});
