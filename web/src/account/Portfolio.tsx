// An account's profit and value over time. It is one validator's word, from the query that Hyperliquid's clients use.

import type { Abortable, Address, Client } from "@halyard-exchange/client";
import { useMemo, useState } from "react";
import { TimeChart } from "../chart/TimeChart";
import { SLOW, usePoll } from "../data/poll";
import { useSession } from "../data/session";
import { Choice } from "../parts/Choice";
import { Fact, Facts } from "../parts/Facts";
import { signed, tone, usd } from "../parts/format";
import { Pending } from "../parts/Table";

const PERIODS = { day: "24 h", week: "7 d", month: "30 d", allTime: "All" };
const FIGURES = { pnlHistory: "Profit", accountValueHistory: "Account value" };
type Period = keyof typeof PERIODS;
type Figure = keyof typeof FIGURES;

/** Each point is a time in milliseconds and an amount in dollars. */
type History = Record<Figure, [number, string][]> & { vlm?: string; missedMs?: number };

/** It asks the validator that the client prefers, and then each other one until it has an answer. */
async function fetchPortfolio(client: Client, endpoints: string[], user: Address, options: Abortable) {
  let failure: unknown;
  for (const endpoint of new Set([client.endpoint, ...endpoints])) {
    try {
      return await askForPortfolio(endpoint, user, options);
    } catch (error) {
      failure ??= error;
    }
  }
  throw failure;
}

async function askForPortfolio(endpoint: string, user: Address, { signal }: Abortable): Promise<Record<Period, History>> {
  const response = await fetch(`${endpoint}/info`, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify({ type: "portfolio", user }),
    signal: AbortSignal.any([signal!, AbortSignal.timeout(SLOW)]),
  });
  if (!response.ok) throw new Error(`The validator answered ${response.status}.`);
  return Object.fromEntries(await response.json()) as Record<Period, History>;
}

export function Portfolio({ address }: { address: Address }) {
  const [period, setPeriod] = useState<Period>("day");
  const [figure, setFigure] = useState<Figure>("pnlHistory");
  const { endpoints } = useSession();
  const portfolio = usePoll(SLOW, (client, options) => fetchPortfolio(client, endpoints, address, options), [address]);
  const history = portfolio.data?.[period];
  const points = useMemo(
    () => history?.[figure].map(([ms, amount]) => ({ micros: ms * 1000, value: Number(amount) })),
    [history, figure],
  );
  const profit = history?.pnlHistory.at(-1)?.[1] ?? "0";
  return (
    <section className="card" aria-label="Profit over time">
      <div className="row wraps">
        <Choice
          label="Figure"
          className="switch"
          options={Object.keys(FIGURES) as Figure[]}
          value={figure}
          onChange={setFigure}
          show={(f) => FIGURES[f]}
        />
        <Choice
          label="Period"
          className="switch"
          options={Object.keys(PERIODS) as Period[]}
          value={period}
          onChange={setPeriod}
          show={(p) => PERIODS[p]}
        />
      </div>
      {history ? (
        <Facts layout="strip">
          <Fact
            label="Profit"
            hint="After fees and funding. Deposits, withdrawals and transfers do not count"
            tone={tone(profit)}
          >
            {history.missedMs ? "–" : signed(usd(profit))}
          </Fact>
          <Fact label="Volume">{history.vlm === undefined ? "–" : usd(history.vlm)}</Fact>
        </Facts>
      ) : (
        <Pending answer={portfolio} what="the account's history" />
      )}
      <TimeChart points={points} format={usd} step={0.01} />
      <p className="note">
        Both figures are for this account's own trading. They leave out what it has gained or lost in vaults.
      </p>
      {Boolean(history?.missedMs) && (
        <p className="note">This validator was away for part of the period, and so cannot tell the profit. Another may.</p>
      )}
    </section>
  );
}
