// What can be done to one position: close some of it, and move its margin.

import { type api, type Lots, type Market, marketOrder, type Order, type Ticks, parseMicros } from "@halyard-exchange/client";
import { type ReactNode, useState } from "react";
import { act } from "../data/activity";
import { useExchange, useOwnAccount, useIndexCameAt, useIndexIsOld, useProvedIndex } from "../data/live";
import { useSession } from "../data/session";
import { Choice } from "../parts/Choice";
import { Dialog, SendForm, sendingOf } from "../parts/Dialog";
import { Fact, Facts } from "../parts/Facts";
import { Field, Shares } from "../parts/Field";
import { available, exactly, money, priceOf, signed, sizeOf, tone, usd, words } from "../parts/format";
import { attempt, isAll, readPrice, sizeInCoins } from "../parts/typed";
import { PayForm } from "../payments/PayForm";
import { type Holding, profitAt } from "../trade/exits";
import { useFarPriceCheck } from "../trade/FarPrice";
import { abs, health, liquidationPrice, withdrawable } from "../trade/margin";
import { SLIPPAGE, stakeOf, termsOf } from "../trade/plan";
import { fitReducing } from "../trade/reducing";
import { ALL, allOf, Amount, crossPositions, readAmount } from "../wallet/Money";
import { closingSide, openPositions, useOrdersIn } from "./account";

export interface Props {
  market: Market;
  position: api.Position;
}

export const holdingOf = (market: Market, p: api.Position): Holding => ({
  size: market.parseSize(p.size),
  cost: parseMicros(p.cost),
});

/** The reference must be the proved index. */
export function closeAtMarket(
  market: Market,
  position: api.Position,
  reference: Ticks,
  size: Lots = abs(market.parseSize(position.size)),
): Order {
  const order = marketOrder({ market: market.index, side: closingSide(position), size, reference, slippage: SLIPPAGE });
  return { ...order, reduceOnly: true };
}

/** A dialog that follows a position, which may change or close while it is open. */
export function PositionDialog({ title, market, Form }: { title: string; market: Market; Form: (props: Props) => ReactNode }) {
  const position = openPositions(useOwnAccount().data ?? null).find((p) => p.market === market.name);
  return (
    <Dialog title={title}>
      {!position && <p className="notice">The position has closed.</p>}
      {position && (
        <>
          <Facts layout="strip">
            <Fact label={closingSide(position) === "sell" ? "Long" : "Short"} tone={tone(position.size)}>
              {sizeOf(market, position.size.replace("-", ""))}
            </Fact>
            <Fact label="Entry">{priceOf(market, position.entryPrice)}</Fact>
            <Fact label="Index">{priceOf(market, position.indexPrice)}</Fact>
            <Fact label="Liquidation">{position.liquidationPrice ? priceOf(market, position.liquidationPrice) : "None"}</Fact>
          </Facts>
          <Form market={market} position={position} />
        </>
      )}
    </Dialog>
  );
}

export const ReduceDialog = ({ market }: { market: Market }) => (
  <PositionDialog title={`Reduce ${market.name}`} market={market} Form={Reduce} />
);

export const MarginDialog = ({ market }: { market: Market }) => (
  <PositionDialog title={`Margin of ${market.name}`} market={market} Form={Margin} />
);

function Reduce({ market, position }: Props) {
  const { client } = useSession();
  const index = useProvedIndex(market);
  const indexIsOld = useIndexIsOld();
  const indexCameAt = useIndexCameAt();
  const holding = holdingOf(market, position);
  const held = abs(holding.size);
  const [type, setType] = useState<"market" | "limit">("market");
  const [sizeText, setSize] = useState(market.formatSize(held));
  const [priceText, setPrice] = useState(position.indexPrice);

  const { value: size, mistake: badSize } = attempt(() => sizeInCoins(market, sizeText));
  const { value: price, mistake: badPrice } = attempt(() =>
    readPrice(market, "Price", type === "limit" ? priceText : position.indexPrice),
  );
  const tooLarge = size && size > held ? `The position is only ${sizeOf(market, held)} ${market.name}.` : undefined;
  const open = useOrdersIn(market, type === "limit").data ?? [];
  const stake = stakeOf(market, useOwnAccount().data!, market.parsePrice(position.indexPrice));
  const { value: fit, mistake: noRoom } = attempt(() =>
    type === "limit" && size && price
      ? fitReducing({ market, stake }, { side: closingSide(position), price, size }, open)
      : undefined,
  );
  const misfit = tooLarge ?? noRoom ?? fit?.limit;
  const ready = size && price && index && !misfit && !(type === "market" && indexIsOld);
  const profit = ready ? (profitAt(market, holding, price) * size) / held : undefined;
  const order = (): Order => {
    const atMarket = closeAtMarket(market, position, index!, size);
    return type === "limit" ? { ...atMarket, price: price!, timeInForce: "limit" } : atMarket;
  };
  const { isMeant, question } = useFarPriceCheck(ready ? order() : undefined, index);
  const send = () => {
    const action = order();
    const at = type === "limit" ? priceOf(market, price!) : "market";
    const what = `Close ${sizeOf(market, size!)} ${market.name} at ${at}`;
    return act(client, type === "limit" ? { what, action } : { what, action, indexCameAt });
  };
  return (
    <SendForm
      label={type === "limit" ? "Place the order" : "Close at market"}
      sending={sendingOf(client, `reduce ${market.name}`)}
      send={ready && isMeant ? send : undefined}
      warning={badSize ?? badPrice ?? misfit ?? fit?.warning}
    >
      <Choice label="Type" className="switch" options={["market", "limit"]} value={type} onChange={setType} show={words} />
      {type === "limit" && <Field label="Price" unit="USD" value={priceText} onChange={setPrice} />}
      {question}
      <Field label="Size" unit={market.name} value={sizeText} onChange={setSize} />
      <Shares onPick={(share) => setSize(market.formatSize((held * share) / 100n))} />
      <Facts>
        <Fact label="Profit, before the fee" tone={tone(Number(profit))}>
          {profit === undefined ? "–" : signed(money(profit))}
        </Fact>
      </Facts>
    </SendForm>
  );
}

function Margin({ market, position }: Props) {
  const { genesis } = useSession();
  const [way, setWay] = useState<"add" | "remove">("add");
  const [text, setText] = useState("");
  const terms = termsOf({ rules: genesis.rules, market, state: useExchange().data?.markets[market.index] });
  const account = useOwnAccount().data!;
  const stake = stakeOf(market, account, market.parsePrice(position.indexPrice));

  const moving = way === "add" ? crossPositions(account) : [position];
  const most = withdrawable(way === "add" ? stake.cross : health(terms, stake.position, stake.index));
  const { value: amount = 0n, mistake } = attempt(() => (isAll(text) ? allOf(most, moving) : readAmount(text, most)));
  const change = way === "add" ? amount : -amount;
  const after = { ...stake.position, margin: stake.position.margin + change };
  const liquidation = liquidationPrice(terms, after);
  const what = `${words(way)} ${exactly(amount)} of ${market.name} margin`;
  return (
    <PayForm
      kind={`margin ${market.name}`}
      label={`${words(way)} margin`}
      draft={amount ? { what, payment: { kind: "move_margin", market: market.index, amount: change } } : undefined}
      warning={mistake}
    >
      <Choice label="Direction" className="switch" options={["add", "remove"]} value={way} onChange={setWay} show={words} />
      <Amount most={most} value={text} onChange={setText} all={moving.length > 0 ? ALL : undefined} />
      <Facts>
        <Fact label={`Available to ${way}`}>{available(most)}</Fact>
        <Fact label="Margin">{`${usd(position.margin)} → ${money(after.margin)}`}</Fact>
        <Fact label="Liquidation after">{liquidation ? priceOf(market, liquidation) : "None"}</Fact>
      </Facts>
    </PayForm>
  );
}
