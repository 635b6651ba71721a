import { type Address, type api, type Market, marketOrder, type Order } from "@halyard-exchange/client";
import type { Answer } from "../data/poll";
import { link } from "../data/route";
import { useSession } from "../data/session";
import { priceOf, signed, sizeOf, tone, usd } from "../parts/format";
import { Table } from "../parts/Table";
import { abs } from "../trade/margin";
import { SLIPPAGE } from "../trade/plan";
import { Send } from "./Send";

function closing(market: Market, position: api.Position): Order {
  const size = market.parseSize(position.size);
  const reference = market.parsePrice(position.indexPrice);
  const order = marketOrder({
    market: market.index,
    side: size > 0n ? "sell" : "buy",
    size: abs(size),
    reference,
    slippage: SLIPPAGE,
  });
  return { ...order, reduceOnly: true };
}

export function Positions({ address, positions }: { address: Address; positions: Answer<api.Position[]> }) {
  const { client } = useSession();
  return (
    <Table
      what="positions"
      answer={positions}
      empty="No open positions."
      headings={["<Market", "Size", "Unrealised", "Liquidation", "Entry", "Index", "Margin", "Funding", ""]}
    >
      {(p) => {
        const market = client.market(p.market);
        return (
          <tr key={p.market}>
            <td className="left">
              <a href={link.trade(p.market)}>{p.market}</a> <small>{`${p.leverage}× ${p.isolated ? "isolated" : "cross"}`}</small>
            </td>
            <td
              className={tone(p.size)}
            >{`${Number(p.size) > 0 ? "Long" : "Short"} ${sizeOf(market, p.size.replace("-", ""))}`}</td>
            <td className={tone(p.unrealizedPnl)}>{signed(usd(p.unrealizedPnl))}</td>
            <td>{p.liquidationPrice ? priceOf(market, p.liquidationPrice) : "None"}</td>
            <td>{priceOf(market, p.entryPrice)}</td>
            <td>{priceOf(market, p.indexPrice)}</td>
            <td>{usd(p.isolated ? p.margin : p.initialMargin)}</td>
            <td className={tone(p.funding)}>{signed(usd(p.funding))}</td>
            <td>
              {address === client.account && (
                <Send what={`Close ${p.market} at market`} action={() => closing(market, p)}>
                  Close
                </Send>
              )}
            </td>
          </tr>
        );
      }}
    </Table>
  );
}
