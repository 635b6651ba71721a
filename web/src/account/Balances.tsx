import { type api, parseMicros } from "@halyard-exchange/client";
import { Fact, Facts } from "../parts/Facts";
import { available, percent, usd } from "../parts/format";

const WORRYING_RATIO = 0.7;

export function Balances({ account, layout }: { account: api.GetAccountResponse; layout?: "strip" }) {
  const [equity, needed] = [Number(account.crossEquity), Number(account.maintenanceMargin)];
  const ratio = needed === 0 ? 0 : needed / Math.max(equity, needed);
  return (
    <Facts layout={layout}>
      <Fact label="Equity">{usd(account.equity)}</Fact>
      <Fact label="Available to trade">{available(Number(account.free) > 0 ? parseMicros(account.free) : 0n)}</Fact>
      <Fact
        label="Cross margin ratio"
        hint="Maintenance margin over equity. Liquidation starts at 100%"
        tone={ratio > WORRYING_RATIO ? "bad" : undefined}
      >
        {percent(ratio)}
      </Fact>
    </Facts>
  );
}
