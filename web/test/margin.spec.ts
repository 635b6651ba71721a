// The order form's arithmetic against the ledger's, over random accounts: cross and isolated, long and short, with
// funding owed, opening, reducing, closing and turning round.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { parseMicros } from "@halyard-exchange/client";
import { expect, test } from "@playwright/test";
import { preview, type Stake } from "../src/trade/margin";

type Figures<Name extends string, T> = Record<Name, T>;
type PositionView = Figures<"Market" | "Size" | "Leverage" | "LiquidationPrice", number> &
  Figures<"Cost" | "Unrealised" | "FundingOwed" | "Margin" | "InitialMargin", string> & { Isolated: boolean };
type AccountView = Figures<"Equity" | "CrossEquity" | "InitialMargin" | "MaintenanceMargin", string> & {
  Positions: PositionView[] | null;
};
type Case = Figures<
  "Market" | "StepValue" | "InitialMargin" | "MaintenanceMargin" | "MinMargin" | "Fee" | "Index" | "Price" | "Change",
  number
> &
  Figures<"LongVolatility" | "ShortVolatility" | "DustBelow" | "StaleValue", number> &
  Figures<"Before" | "After", AccountView> & {
    Allowed: boolean;
    DrainsStalePool: boolean;
    Tiers: [number, number, number][] | null;
  };

const positionIn = (account: AccountView, market: number) => account.Positions?.find((p) => p.Market === market);
const micros = (text = "0") => parseMicros(text);

function stakeOf({ Before: account, Market, Index, StaleValue }: Case): Stake {
  const p = positionIn(account, Market);
  const unrealised = (account.Positions ?? []).reduce((sum, p) => sum + (p.Isolated ? 0n : micros(p.Unrealised)), 0n);
  return {
    index: BigInt(Index),
    equity: micros(account.Equity),
    cross: {
      equity: micros(account.CrossEquity),
      unrealised,
      initial: micros(account.InitialMargin),
      maintenance: micros(account.MaintenanceMargin),
    },
    staleValue: BigInt(StaleValue),
    position: {
      size: BigInt(p?.Size ?? 0),
      cost: micros(p?.Cost),
      fundingOwed: micros(p?.FundingOwed),
      leverage: BigInt(p?.Leverage ?? 0),
      isolated: p?.Isolated ?? false,
      margin: micros(p?.Margin),
    },
  };
}

test("the form's margin, liquidation price and refusals are the ledger's, to the micro and the tick", () => {
  const output = execFileSync(process.env.GO ?? "go", ["run", "./test/ledgercases"], { encoding: "utf8", maxBuffer: 1 << 26 });
  const met = new Set<string>();
  for (const line of output.trim().split("\n")) {
    const c = JSON.parse(line) as Case;
    const terms = {
      stepValue: BigInt(c.StepValue),
      initialMargin: BigInt(c.InitialMargin),
      maintenanceMargin: BigInt(c.MaintenanceMargin),
      minMargin: BigInt(c.MinMargin),
      dustBelow: BigInt(c.DustBelow),
      volatility: { long: BigInt(c.LongVolatility), short: BigInt(c.ShortVolatility) },
      tiers: (c.Tiers ?? []).map(([above, initial, maintenance]) => ({
        above: BigInt(above),
        initialMargin: BigInt(initial),
        maintenanceMargin: BigInt(maintenance),
      })),
    };
    const [stake, change] = [stakeOf(c), BigInt(c.Change)];
    const got = preview(terms, stake, change, change * BigInt(c.Price) * terms.stepValue, BigInt(c.Fee));
    assert.equal(got.allowed, c.Allowed, line);
    assert.equal(got.drainsStalePool, c.DrainsStalePool, line);

    const [before, after] = [stake.position.size, got.size];
    const effect =
      before === 0n
        ? "opens"
        : after === 0n
          ? "closes"
          : before * after < 0n
            ? "turns"
            : before * change < 0n
              ? "reduces"
              : "adds";
    met.add(`${stake.position.isolated ? "isolated" : "cross"} ${effect} ${c.Allowed ? "allowed" : "refused"}`);
    if (c.LongVolatility + c.ShortVolatility > 0) met.add(`after a leap ${c.Allowed ? "allowed" : "refused"}`);
    if (c.DrainsStalePool) met.add(`${stake.position.isolated ? "isolated" : "cross"} ${effect} drains a stale pool`);
    if (c.StaleValue > 0 && c.Allowed) met.add(`${effect} beside a stale position`);
    if (!c.Allowed) continue;

    const p = positionIn(c.After, c.Market);
    const fee = micros(c.Before.Equity) - micros(c.After.Equity) + change * BigInt(c.Index - c.Price) * terms.stepValue;
    const want = [BigInt(p?.Size ?? 0), micros(p?.InitialMargin), BigInt(p?.LiquidationPrice ?? 0), fee];
    assert.deepEqual([got.size, got.initialMargin, got.liquidationPrice, got.fee], want, line);
  }
  expect(met).toContain("cross closes refused"); // for the last dollar
  for (const fill of ["cross reduces", "cross adds", "isolated adds"]) expect(met).toContain(`${fill} drains a stale pool`);
  for (const effect of ["reduces", "adds"]) expect(met).toContain(`${effect} beside a stale position`);
  expect(met).toContain("after a leap allowed");
  expect(met).toContain("after a leap refused");
  for (const pool of ["cross", "isolated"]) {
    for (const effect of ["opens", "adds", "reduces", "closes", "turns"]) expect(met).toContain(`${pool} ${effect} allowed`);
    for (const effect of ["opens", "adds", "turns"]) expect(met).toContain(`${pool} ${effect} refused`);
  }
});
