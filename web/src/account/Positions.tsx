import type { Address, api, Market } from "@halyard-exchange/client";
import type { ReactNode } from "react";
import { useIndexCameAt, useIndexIsOld, useProvedIndex } from "../data/live";
import type { Answer } from "../data/poll";
import { link } from "../data/route";
import { useSession } from "../data/session";
import { openDialog } from "../parts/Dialog";
import { percent, priceOf, signed, sizeOf, tone, usd } from "../parts/format";
import { Table } from "../parts/Table";
import { TRIGGER_KINDS } from "../trade/exits";
import { closesAll, exitsOf, type OpenOrdersPage, useOrdersCovering } from "./account";
import { ExitsDialog } from "./ExitsDialog";
import { closeAtMarket, MarginDialog, ReduceDialog } from "./PositionDialogs";
import { Send } from "./Send";

const HEADINGS = ["<Market", "Size", "Value", "Entry", "Index", "Liquidation", "Unrealised", "Margin", "Funding", "TP / SL", ""];

interface Props {
  address: Address;
  positions: Answer<api.Position[]>;
  oldestOrders?: OpenOrdersPage;
}

export function Positions({ address, positions, oldestOrders }: Props) {
  return (
    <Table what="positions" answer={positions} empty="No open positions." headings={HEADINGS}>
      {(p) => <Row key={p.market} address={address} p={p} oldestOrders={oldestOrders} />}
    </Table>
  );
}

/** The oldest exit's price, how many more there are, and whether they leave some of the position unguarded. */
function exitsText(market: Market, position: api.Position, exits: api.OpenOrder[]): string {
  if (!exits[0]) return "–";
  const more = exits.length > 1 ? ` +${exits.length - 1}` : "";
  return priceOf(market, exits[0].triggerPrice) + more + (closesAll(market, position, exits) ? "" : " (part)");
}

function Row({ address, p, oldestOrders }: { address: Address; p: api.Position; oldestOrders?: OpenOrdersPage }) {
  const { client } = useSession();
  const market = client.market(p.market);
  const own = address === client.account;
  const orders = useOrdersCovering(market, address, oldestOrders);
  const index = useProvedIndex(market);
  const indexIsOld = useIndexIsOld();
  const indexCameAt = useIndexCameAt();
  const margin = p.isolated ? p.margin : p.initialMargin;
  const exits = TRIGGER_KINDS.map((kind) => (orders ? exitsText(market, p, exitsOf(p, orders, kind)) : "?")).join(" / ");
  return (
    <tr>
      <td className="left">
        <a href={link.trade(p.market)}>{p.market}</a> <small>{`${p.leverage}× ${p.isolated ? "isolated" : "cross"}`}</small>
      </td>
      <td className={tone(p.size)}>{`${Number(p.size) > 0 ? "Long" : "Short"} ${sizeOf(market, p.size.replace("-", ""))}`}</td>
      <td>{usd(Math.abs(Number(p.size)) * Number(p.indexPrice))}</td>
      <td>{priceOf(market, p.entryPrice)}</td>
      <td>{priceOf(market, p.indexPrice)}</td>
      <td>{p.liquidationPrice ? priceOf(market, p.liquidationPrice) : "None"}</td>
      <td className={tone(p.unrealizedPnl)}>
        {signed(usd(p.unrealizedPnl))}{" "}
        <small title="As a share of the initial margin">
          {signed(percent(Number(p.unrealizedPnl) / Number(p.initialMargin), 1))}
        </small>
      </td>
      <td>
        {own && p.isolated ? (
          <Editable what={`Adjust the margin of ${p.market}`} dialog={<MarginDialog market={market} />} text={usd(margin)} />
        ) : (
          usd(margin)
        )}
      </td>
      <td className={tone(p.funding)}>{signed(usd(p.funding))}</td>
      <td>
        {own ? <Editable what={`Set the exits of ${p.market}`} dialog={<ExitsDialog market={market} />} text={exits} /> : exits}
      </td>
      <td>
        {own && (
          <div className="row actions">
            <button
              aria-label={`Reduce ${p.market}`}
              title="Close a part, or at a limit"
              onClick={() => openDialog(<ReduceDialog market={market} />)}
            >
              Reduce
            </button>
            <Send
              what={`Close ${p.market} at market`}
              action={index && !indexIsOld ? () => closeAtMarket(market, p, index) : undefined}
              indexCameAt={indexCameAt}
            >
              Close
            </Send>
          </div>
        )}
      </td>
    </tr>
  );
}

/** A figure that opens the dialog which changes it. */
function Editable({ what, dialog, text }: { what: string; dialog: ReactNode; text: string }) {
  return (
    <button className="quiet editable" aria-label={`${what}, now ${text}`} title={what} onClick={() => openDialog(dialog)}>
      {text}
      <svg viewBox="0 0 24 24" aria-hidden>
        <path d="M4 20l1-5L16 4l4 4L9 19z" />
      </svg>
    </button>
  );
}
