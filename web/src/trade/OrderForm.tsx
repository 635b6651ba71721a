import { formatMicros, type Market, type Side, type TimeInForce } from "@halyard-exchange/client";
import { type Ref, type SubmitEvent, useImperativeHandle, useRef, useState } from "react";
import { act } from "../data/activity";
import { problemOf } from "../data/problem";
import { useSession } from "../data/session";
import { Choice } from "../parts/Choice";
import { Fact, Facts } from "../parts/Facts";
import { money, percent, priceOf, sizeOf, words } from "../parts/format";
import { useShortcut } from "../parts/shortcut";
import { against } from "./depth";
import { Leverage } from "./Leverage";
import { MILLION } from "./margin";
import { type Estimate, estimate, type Intent, maxSize, orderOf, type Setting, SLIPPAGE } from "./plan";

const TIMES_IN_FORCE: Record<TimeInForce, string> = {
  limit: "Good for a day",
  post_only: "Post-only",
  ioc: "Immediate or cancel",
  fok: "Fill or kill",
};

interface Draft {
  side: Side;
  type: "market" | "limit";
  price: string;
  size: string;
  timeInForce: TimeInForce;
  reduceOnly: boolean;
}

export interface OrderFormHandle {
  setPrice: (price: bigint) => void;
}

/** Reads the form. A size of 0 is one still to be typed. */
function read(market: Market, draft: Draft): { intent?: Intent; mistake?: string } {
  const { side, timeInForce, reduceOnly } = draft;
  try {
    const size = market.parseSize(draft.size.trim() || "0");
    const limit = draft.type === "limit" ? { price: market.parsePrice(draft.price.trim() || "0"), timeInForce } : undefined;
    if (size < 0n || (limit && limit.price < 0n)) return { mistake: "Prices and sizes are positive. To go short, choose Sell." };
    return limit?.price === 0n ? {} : { intent: { side, size, limit, reduceOnly } };
  } catch (error) {
    return { mistake: problemOf(error).text };
  }
}

/** Why the order is likely to fail. It can be sent all the same: a block decides, not this estimate. */
function warningFor(intent: Intent, likely: Estimate | undefined): string | undefined {
  const timeInForce = intent.limit?.timeInForce ?? "ioc";
  if (!likely) return "There is no position for this order to reduce.";
  if (!likely.allowed) return "Not enough margin for this size.";
  if (timeInForce === "post_only" && likely.taken > 0n)
    return "This price would trade at once, so a post-only order will be dropped.";
  if ((timeInForce === "ioc" || timeInForce === "fok") && likely.taken < likely.lots)
    return "The book in view is too thin to fill it all.";
  return undefined;
}

export function OrderForm({ market, setting, ref }: { market: Market; setting?: Setting; ref: Ref<OrderFormHandle> }) {
  const { client } = useSession();
  const [draft, setDraft] = useState<Draft>({
    side: "buy",
    type: "market",
    price: "",
    size: "",
    timeInForce: "limit",
    reduceOnly: false,
  });
  const edit = (change: Partial<Draft>) => setDraft((draft) => ({ ...draft, ...change }));
  const sizeField = useRef<HTMLInputElement>(null);
  const begin = (side: Side) => () => {
    edit({ side });
    sizeField.current?.select();
  };
  useShortcut("b", begin("buy"));
  useShortcut("s", begin("sell"));
  useImperativeHandle(ref, () => ({ setPrice: (price) => edit({ type: "limit", price: market.formatPrice(price) }) }));

  const { intent, mistake } = read(market, draft);
  const ready = setting && intent && intent.size > 0n;
  const likely = ready ? estimate(setting, intent) : undefined;
  const warning = mistake ?? (ready && client.account ? warningFor(intent, likely) : undefined);
  const unsized = read(market, { ...draft, size: "" }).intent;

  const chooseType = (type: Draft["type"]) => {
    const best = setting && (against(setting.depth, draft.side === "buy" ? "sell" : "buy")[0]?.price ?? setting.stake.index);
    edit({ type, price: draft.price || (best ? market.formatPrice(best) : "") });
  };
  const send = (event: SubmitEvent) => {
    event.preventDefault();
    if (!ready) return;
    const price = intent.limit ? priceOf(market, intent.limit.price) : "market";
    void act(client, `${words(intent.side)} ${sizeOf(market, intent.size)} ${market.name} at ${price}`, orderOf(setting, intent));
    edit({ size: "" }); // so that a second press of Enter is not a second order
  };

  return (
    <form className="order" aria-label="Order" onSubmit={send} autoComplete="off">
      <Choice label="Type" options={["market", "limit"]} value={draft.type} onChange={chooseType} show={words} />
      <Leverage market={market} position={setting?.stake.position} />
      <Choice
        label="Side"
        className={`switch ${draft.side}ing`}
        options={["buy", "sell"]}
        value={draft.side}
        onChange={(side) => edit({ side })}
        show={(side) => (side === "buy" ? "Buy / Long" : "Sell / Short")}
      />
      {draft.type === "limit" && <Field label="Price" unit="USD" value={draft.price} onChange={(price) => edit({ price })} />}
      <Field label="Size" unit={market.name} value={draft.size} onChange={(size) => edit({ size })} ref={sizeField} />
      <div className="row even">
        {[25n, 50n, 75n, 100n].map((share) => (
          <button
            key={share}
            type="button"
            disabled={!setting || !unsized || !client.account}
            onClick={() => edit({ size: market.formatSize((maxSize(setting!, unsized!) * share) / 100n) })}
          >
            {share === 100n ? "Max" : `${share}%`}
          </button>
        ))}
      </div>
      <div className="row">
        <label className="check">
          <input type="checkbox" checked={draft.reduceOnly} onChange={(event) => edit({ reduceOnly: event.target.checked })} />
          Reduce only
        </label>
        {draft.type === "limit" ? (
          <select
            aria-label="Time in force"
            value={draft.timeInForce}
            onChange={(e) => edit({ timeInForce: e.target.value as TimeInForce })}
          >
            {Object.entries(TIMES_IN_FORCE).map(([value, name]) => (
              <option key={value} value={value}>
                {name}
              </option>
            ))}
          </select>
        ) : (
          <span className="note">Slippage at most {percent(Number(SLIPPAGE) / Number(MILLION), 0)}</span>
        )}
      </div>
      {client.account && (
        <button className={`primary ${draft.side}ing`} disabled={!ready}>
          {words(draft.side)} {market.name}
        </button>
      )}
      {warning && (
        <p className="warning" role="status">
          {warning}
        </p>
      )}
      <Consequences market={market} likely={likely} />
    </form>
  );
}

interface FieldProps {
  label: string;
  unit: string;
  value: string;
  onChange: (value: string) => void;
  ref?: Ref<HTMLInputElement>;
}

function Field({ label, unit, value, onChange, ref }: FieldProps) {
  return (
    <label className="field">
      {label}
      <input
        aria-label={label}
        inputMode="decimal"
        placeholder="0"
        value={value}
        onChange={(e) => onChange(e.target.value)}
        ref={ref}
      />
      {unit}
    </label>
  );
}

function Consequences({ market, likely }: { market: Market; likely?: Estimate }) {
  const liquidation = likely?.allowed && (likely.liquidationPrice ? priceOf(market, likely.liquidationPrice) : "None");
  return (
    <Facts>
      <Fact label="Expected price">{likely ? priceOf(market, formatMicros(likely.averagePrice)) : "–"}</Fact>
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
