// Sets a position's take-profit and stop-loss. It changes only the kind of exit that the trader has touched.

import { type api, type Exit, type Market, positionExits, WHOLE_POSITION } from "@halyard-exchange/client";
import { useState } from "react";
import { act, type Step } from "../data/activity";
import { type Answer, ONCE, usePoll } from "../data/poll";
import { useSession } from "../data/session";
import { SendForm, sendingOf } from "../parts/Dialog";
import { Check } from "../parts/Field";
import { priceOf, shareOf, sizeOf } from "../parts/format";
import { Pending } from "../parts/Table";
import { attempt } from "../parts/typed";
import { ExitFields } from "../trade/ExitFields";
import { EXIT_NAMES, type ExitPrices, nameOfExit, readExit, readTrigger } from "../trade/exits";
import { TRIGGER_KINDS, TRIGGER_SLIPPAGE, type TriggerKind } from "../trade/exits";
import { closesAll, closingSide, exitsOf, type OpenOrdersPage } from "./account";
import { holdingOf, PositionDialog, type Props } from "./PositionDialogs";

export const ExitsDialog = ({ market }: { market: Market }) => (
  <PositionDialog title={`Exits of ${market.name}`} market={market} Form={Exits} />
);

/**
 * The tables hold only an account's oldest orders, so this asks for the market's own. It asks again after each save,
 * because one that fails in part changes them and leaves the dialog open.
 */
function Exits({ market, position }: Props) {
  const [saves, setSaves] = useState(0);
  const page = usePoll(
    ONCE,
    (client, options) => client.query.getOpenOrders({ account: client.account, market: market.name }, options),
    [saves],
  );
  if (!page.data && saves === 0) return <Pending answer={page} what="the exits" />;
  return <ExitsForm market={market} position={position} page={page} afterSave={() => setSaves(saves + 1)} />;
}

/** What the trader has done to one kind of exit. */
interface Wish {
  price?: string;
  /** It is to close the whole position, even at the price that it has. */
  isWhole?: boolean;
}
type Wishes = Record<TriggerKind, Wish>;

function ExitsForm({ market, position, page, afterSave }: Props & { page: Answer<OpenOrdersPage>; afterSave: () => void }) {
  const { client } = useSession();
  const orders = page.data?.orders ?? [];
  const [wishes, setWishes] = useState<Wishes>({ take_profit: {}, stop: {} });
  const wish = (kind: TriggerKind, change: Wish) => setWishes({ ...wishes, [kind]: { ...wishes[kind], ...change } });
  const shown = (kind: TriggerKind) => wishes[kind].price ?? exitsOf(position, orders, kind)[0]?.triggerPrice ?? "";
  const prices: ExitPrices = { take_profit: shown("take_profit"), stop: shown("stop") };
  const { value: steps, mistake } = attempt(() => exitSteps(market, position, orders, prices, wishes));
  const hasOthers = TRIGGER_KINDS.some((kind) => exitsOf(position, orders, kind).length > 1);
  const save = page.data && steps?.length ? () => act(client, ...steps).finally(afterSave) : undefined;
  return (
    <SendForm label="Save the exits" sending={sendingOf(client, `exits ${market.name}`)} send={save} warning={mistake}>
      <ExitFields
        market={market}
        holding={holdingOf(market, position)}
        liquidation={market.parsePrice(position.liquidationPrice || "0")}
        prices={prices}
        onChange={(kind, price) => wish(kind, { price })}
      />
      {TRIGGER_KINDS.map((kind) => {
        const existing = exitsOf(position, orders, kind);
        if (!existing[0] || closesAll(market, position, existing)) return null;
        const label = `${EXIT_NAMES[kind]} is for only ${sizeOf(market, existing[0].size)} ${market.name}. Make it close everything`;
        return (
          <Check
            key={kind}
            label={label}
            checked={Boolean(wishes[kind].isWhole)}
            onChange={(isWhole) => wish(kind, { isWhole })}
          />
        );
      })}
      <p className="note">
        When the index reaches a new price that you set here, the whole position is closed at market, within{" "}
        {shareOf(TRIGGER_SLIPPAGE)} of that price. An exit that you leave alone stays as it is. Exits end with their position.
        Empty a field to cancel its exit.
        {hasOthers && " These are the oldest of each kind: the others are under Open orders. A new price replaces them all."}
      </p>
    </SendForm>
  );
}

/** The actions that turn a position's exits into those typed. */
function exitSteps(market: Market, position: api.Position, orders: api.OpenOrder[], prices: ExitPrices, wishes: Wishes): Step[] {
  const side = closingSide(position);
  const steps: Step[] = [];
  const added: Exit[] = [];
  for (const kind of TRIGGER_KINDS) {
    const existing = exitsOf(position, orders, kind);
    const [old] = existing;
    const isUnchanged = old !== undefined && readTrigger(market, kind, prices[kind]) === market.parsePrice(old.triggerPrice);
    const mustGrow = wishes[kind].isWhole && !closesAll(market, position, existing);
    if (isUnchanged && !mustGrow) continue;
    const exit = readExit(market, side, kind, prices[kind], market.parsePrice(position.indexPrice));
    if (exit && old) {
      // A replacement is never parted from its cancel, so the position is guarded throughout, unless a block drops it.
      const terms = { market: market.index, side, size: WHOLE_POSITION, reduceOnly: true, replaces: Number(old.id) };
      steps.push({ what: nameOfExit(market, exit), action: { kind: "place", ...exit, ...terms } });
    } else if (exit) {
      added.push(exit);
    }
    // Any other exit of this kind would still close a part of the position at its old price.
    const superseded = isUnchanged ? [] : existing.slice(exit ? 1 : 0);
    for (const { id, triggerPrice } of superseded) {
      const what = `Cancel the ${EXIT_NAMES[kind].toLowerCase()} on ${market.name} at ${priceOf(market, triggerPrice)}`;
      steps.push({ what, action: { kind: "cancel", order: Number(id) } });
    }
  }
  const placements = added.length > 0 ? positionExits(market.index, side, ...(added as [Exit])) : [];
  return [...steps, ...placements.map((action, i) => ({ what: nameOfExit(market, added[i]!), action }))];
}
