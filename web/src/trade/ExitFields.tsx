import type { Market, Ticks } from "@halyard-exchange/client";
import { Field } from "../parts/Field";
import { money, signed, tone } from "../parts/format";
import { attempt } from "../parts/typed";
import { EXIT_NAMES, type ExitPrices, type Holding, profitAt, readTrigger, TRIGGER_KINDS, type TriggerKind } from "./exits";

interface Props {
  market: Market;
  /** What the exits would close, if that is known yet. */
  holding?: Holding;
  /** The position's liquidation price, or 0 if it has none. */
  liquidation?: Ticks;
  prices: ExitPrices;
  onChange: (kind: TriggerKind, text: string) => void;
}

/** Whether a position that is losing money reaches its liquidation price no later than another price. */
const isPast = ({ size }: Holding, price: Ticks, liquidation: Ticks) => (size > 0n ? price <= liquidation : price >= liquidation);

/** Each field says what its price would gain or lose. */
export function ExitFields({ market, holding, liquidation, prices, onChange }: Props) {
  return TRIGGER_KINDS.map((kind) => {
    const price = attempt(() => readTrigger(market, kind, prices[kind])).value;
    const profit = holding && price ? profitAt(market, holding, price) : undefined;
    const tooLate = holding && price && liquidation ? isPast(holding, price, liquidation) : false;
    return (
      <div key={kind} className="exit">
        <Field
          label={EXIT_NAMES[kind]}
          unit="USD"
          placeholder="None"
          value={prices[kind]}
          onChange={(text) => onChange(kind, text)}
        />
        {tooLate && <small className="warning">Liquidation would come first</small>}
        {!tooLate && profit !== undefined && (
          <small>
            At that price <span className={tone(Number(profit))}>{signed(money(profit))}</span>
          </small>
        )}
      </div>
    );
  });
}
