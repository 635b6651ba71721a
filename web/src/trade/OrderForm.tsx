import { formatMicros, type Market, type Side, type TimeInForce } from "@halyard-exchange/client";
import { type Ref, type SubmitEvent, useImperativeHandle, useRef } from "react";
import { useOrdersIn } from "../account/account";
import { act } from "../data/activity";
import { useHead } from "../data/live";
import { useSaved } from "../data/saved";
import { orderLifetimeMs, useSession } from "../data/session";
import { Store, useStore } from "../data/store";
import { Choice } from "../parts/Choice";
import { openDialog } from "../parts/Dialog";
import { Fact, Facts } from "../parts/Facts";
import { Check, Field, Shares, Warning } from "../parts/Field";
import { fixed, money, priceOf, shareOf, sizeOf, words } from "../parts/format";
import { useShortcut } from "../parts/shortcut";
import { NextStep } from "../wallet/Onboarding";
import { useStanding } from "../wallet/standing";
import { against } from "./depth";
import {
  BLANK,
  type Draft,
  sizeInOtherUnit,
  SLICE_SECONDS,
  SLICE_SLIPPAGE,
  takesExits,
  TYPES,
  withPrice,
  writeSize,
} from "./draft";
import { ExitFields } from "./ExitFields";
import { NO_EXITS, opposite, TRIGGER_SLIPPAGE, waitsForRise } from "./exits";
import { FarPriceDialog, findFarOrder } from "./FarPrice";
import { Leverage } from "./Leverage";
import { closable, type Estimate, maxSize, type Setting, SLIPPAGE } from "./plan";
import { readDraft, warningFor } from "./reading";

const DAY_MS = 86_400_000;

const TIMES_IN_FORCE: Record<TimeInForce, string> = { limit: "GTC", post_only: "Post-only", ioc: "IOC", fok: "Fill or kill" };

/** The form's side. It is kept outside the form, because a phone's chart page chooses it too. */
export const chosenSide = new Store<Side>("buy");

const drafts = new Map<string, Store<Draft>>();

/** What is typed outlasts the form, which a phone takes away to show the chart. */
function draftOf({ name }: Market): Store<Draft> {
  if (!drafts.has(name)) drafts.set(name, new Store(BLANK));
  return drafts.get(name)!;
}

export interface OrderFormHandle {
  setPrice: (price: bigint) => void;
}

type Edit = (change: Partial<Draft>) => void;

export function OrderForm({ market, setting, ref }: { market: Market; setting?: Setting; ref: Ref<OrderFormHandle> }) {
  const { client } = useSession();
  const canTrade = useStanding().stage === "ready";
  const cancelOnly = useHead().data?.header?.cancelOnly;
  const side = useStore(chosenSide);
  const kept = draftOf(market);
  const typed = useStore(kept);
  // The unit that was chosen last serves every market, but never changes the meaning of a size that is already typed.
  const [prefersDollars, preferDollars] = useSaved("dollars", false);
  const draft = { ...typed, side, inDollars: typed.size ? typed.inDollars : prefersDollars };
  const edit: Edit = (change) => kept.set({ ...kept.get(), inDollars: draft.inDollars, ...change });

  const sizeField = useRef<HTMLInputElement>(null);
  const begin = (side: Side) => () => {
    chosenSide.set(side);
    sizeField.current?.select();
  };
  useShortcut("b", begin("buy"));
  useShortcut("s", begin("sell"));
  useImperativeHandle(ref, () => ({ setPrice: (price) => edit(withPrice(draft, market.formatPrice(price))) }));

  const open = useOrdersIn(market, canTrade && draft.reduceOnly).data ?? [];
  const { terms, intent, steps, mistake, remark, likely } = readDraft(setting, draft, open);
  const warning = mistake ?? (steps && canTrade ? warningFor(setting!, intent!, steps, likely) : undefined);
  const sign = side === "buy" ? 1n : -1n;
  // Exits guard only what the order opens, and not what it closes of a position on the other side.
  const opened = likely ? likely.lots - closable(setting!.stake, side) : 0n;

  const chooseType = (type: Draft["type"]) => {
    const best = setting && (against(setting.depth, opposite(side))[0]?.price ?? setting.stake.index);
    const timeInForce = type === "scale" && draft.timeInForce !== "post_only" ? "limit" : draft.timeInForce;
    edit({ type, timeInForce, price: draft.price || (best ? market.formatPrice(best) : "") });
  };
  const chooseUnit = (inDollars: boolean) => {
    preferDollars(inDollars);
    edit({ inDollars, size: sizeInOtherUnit(setting, draft, terms) });
  };
  const chooseShare = (share: bigint) =>
    edit({ size: writeSize(setting!, draft.inDollars, terms, (maxSize(setting!, terms!) * share) / 100n) });
  const send = (event: SubmitEvent) => {
    event.preventDefault();
    if (!steps || !canTrade) return;
    const place = async () => {
      const sent = act(client, ...steps);
      edit({ size: "", exits: NO_EXITS }); // so that a second press of Enter is not a second order
      const cleared = kept.get();
      const failed = (await sent).every((entry) => entry.didNothing);
      if (failed && kept.get() === cleared && chosenSide.get() === side) kept.set(typed);
    };
    const { index } = setting!;
    const far = findFarOrder(steps, index);
    if (far) openDialog(<FarPriceDialog market={market} order={far} index={index} onConfirm={place} />);
    else void place();
  };

  const unit = (
    <select aria-label="Unit" value={String(draft.inDollars)} onChange={(event) => chooseUnit(event.target.value === "true")}>
      <option value="false">{market.name}</option>
      <option value="true">USD</option>
    </select>
  );
  return (
    <form className="order stack" aria-label="Order" onSubmit={send} autoComplete="off">
      <Choice
        label="Type"
        options={Object.keys(TYPES) as Draft["type"][]}
        value={draft.type}
        onChange={chooseType}
        show={(type) => TYPES[type]}
      />
      <Leverage market={market} position={canTrade ? setting?.stake.position : undefined} />
      <Choice
        label="Side"
        className={`switch ${side}ing`}
        options={["buy", "sell"]}
        value={side}
        onChange={(side) => chosenSide.set(side)}
        show={(side) => (side === "buy" ? "Buy / Long" : "Sell / Short")}
      />
      <TypeFields draft={draft} edit={edit} />
      <Field label="Size" unit={unit} value={draft.size} onChange={(size) => edit({ size })} ref={sizeField} />
      <Shares disabled={!terms || !canTrade} onPick={chooseShare} />
      <div className="row options">
        <Check label="Reduce only" checked={draft.reduceOnly} onChange={(reduceOnly) => edit({ reduceOnly })} />
        {takesExits(draft) && <Check label="TP / SL" checked={draft.withExits} onChange={(withExits) => edit({ withExits })} />}
        {(draft.type === "limit" || draft.type === "scale") && <TimeInForceChoice draft={draft} edit={edit} />}
      </div>
      {takesExits(draft) && draft.withExits && (
        <ExitFields
          market={market}
          holding={opened > 0n ? { size: sign * opened, cost: (sign * likely!.value * opened) / likely!.lots } : undefined}
          liquidation={likely?.liquidationPrice}
          prices={draft.exits}
          onChange={(kind, text) => edit({ exits: { ...draft.exits, [kind]: text } })}
        />
      )}
      {takesExits(draft) && draft.withExits && draft.type === "limit" && (
        <p className="note">They are armed once the whole order has filled.</p>
      )}
      {canTrade && (
        <button className={`primary ${side}ing`} disabled={!steps}>
          {words(side)} {market.name}
        </button>
      )}
      <NextStep />
      <Warning>{cancelOnly ? "Blocks are cancel-only, so an order sent now will not trade." : warning}</Warning>
      <Warning>{remark}</Warning>
      <Consequences market={market} likely={likely} slippage={slippageOf(draft)} />
    </form>
  );
}

/** How far an order with no limit of its own may trade from the price in view. */
function slippageOf({ type, triggerLimit }: Draft): bigint | undefined {
  if (type === "market") return SLIPPAGE;
  if (type === "twap") return SLICE_SLIPPAGE;
  return type === "trigger" && !triggerLimit.trim() ? TRIGGER_SLIPPAGE : undefined;
}

/** The fields that only some types of order have. */
function TypeFields({ draft, edit }: { draft: Draft; edit: Edit }) {
  const field = (name: "price" | "lastPrice" | "rungs" | "minutes" | "triggerPrice" | "triggerLimit") => ({
    value: draft[name],
    onChange: (text: string) => edit({ [name]: text }),
  });
  switch (draft.type) {
    case "market":
      return null;
    case "limit":
      return <Field label="Price" unit="USD" {...field("price")} />;
    case "trigger":
      return (
        <>
          <select
            aria-label="Kind of trigger"
            value={draft.triggerKind}
            onChange={(event) => edit({ triggerKind: event.target.value as Draft["triggerKind"] })}
          >
            {(["stop", "take_profit"] as const).map((kind) => (
              <option key={kind} value={kind}>
                {words(kind)}: index {waitsForRise(draft.side, kind) ? "rises" : "falls"} to
              </option>
            ))}
          </select>
          <Field label="Trigger" unit="USD" {...field("triggerPrice")} />
          <Field label="Limit" unit="USD" placeholder="Market" {...field("triggerLimit")} />
        </>
      );
    case "scale":
      return (
        <>
          <Field label="From" unit="USD" {...field("price")} />
          <Field label="To" unit="USD" {...field("lastPrice")} />
          <Field label="Split into" unit="orders" {...field("rungs")} />
        </>
      );
    case "twap":
      return (
        <>
          <Field label="Duration" unit="min" {...field("minutes")} />
          <p className="note">The validators trade a slice every {SLICE_SECONDS} s, even with this page closed.</p>
        </>
      );
  }
}

function TimeInForceChoice({ draft, edit }: { draft: Draft; edit: Edit }) {
  const days = fixed(orderLifetimeMs(useSession().genesis) / DAY_MS);
  const offered = Object.entries(TIMES_IN_FORCE).slice(0, draft.type === "scale" ? 2 : undefined); // a scale's orders rest
  return (
    <select
      aria-label="Time in force"
      title={`GTC rests until it is cancelled, for about ${days} days at most. IOC drops what does not trade at once.`}
      value={draft.timeInForce}
      onChange={(event) => edit({ timeInForce: event.target.value as TimeInForce })}
    >
      {offered.map(([value, name]) => (
        <option key={value} value={value}>
          {name}
        </option>
      ))}
    </select>
  );
}

function Consequences({ market, likely, slippage }: { market: Market; likely?: Estimate; slippage?: bigint }) {
  const liquidation = likely?.allowed && (likely.liquidationPrice ? priceOf(market, likely.liquidationPrice) : "None");
  return (
    <Facts>
      <Fact label="Expected price">{likely ? priceOf(market, formatMicros(likely.averagePrice)) : "–"}</Fact>
      {slippage && <Fact label="Most slippage">{shareOf(slippage)}</Fact>}
      <Fact label="Order value">{likely ? money(likely.value) : "–"}</Fact>
      <Fact label="Fee">{likely ? money(likely.fee) : "–"}</Fact>
      <Fact label="Position after">{likely ? `${sizeOf(market, likely.size)} ${market.name}` : "–"}</Fact>
      <Fact label="Margin after" hint="The initial margin of the whole position, once this order has filled">
        {likely ? money(likely.initialMargin) : "–"}
      </Fact>
      <Fact label="Liquidation price" hint="The index at which the position is liquidated, if nothing else moves">
        {liquidation || "–"}
      </Fact>
    </Facts>
  );
}
