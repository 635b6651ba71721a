import type { Market } from "@halyard-exchange/client";
import { useState } from "react";
import { act } from "../data/activity";
import { useSession } from "../data/session";
import type { Position } from "./margin";
import { maxLeverage } from "./plan";

const USUAL = [1, 2, 3, 5, 10, 20, 50];

/** Shows the committed setting. Choosing another sends it. */
export function Leverage({ market, position }: { market: Market; position?: Position }) {
  const { client } = useSession();
  const [sending, setSending] = useState(false);
  const most = maxLeverage(market);
  const [leverage, isolated] = [Number(position?.leverage || most), position?.isolated ?? false];
  const choices = [...new Set([...USUAL.filter((n) => n < most), leverage, most])].sort((a, b) => a - b);
  const set = async (leverage: number, isolated: boolean) => {
    setSending(true);
    const what = `Set ${market.name} to ${leverage}× ${isolated ? "isolated" : "cross"}`;
    const setting = { market: market.index, leverage: leverage === most ? 0 : leverage, isolated };
    await act(client, { what, action: { kind: "set_leverage", ...setting } });
    setSending(false);
  };
  const disabled = !client.account || !position;
  return (
    <div className="row even" aria-busy={sending}>
      <select
        aria-label="Margin mode"
        disabled={disabled}
        value={String(isolated)}
        onChange={(e) => set(leverage, e.target.value === "true")}
      >
        <option value="false">Cross</option>
        <option value="true">Isolated</option>
      </select>
      <select aria-label="Leverage" disabled={disabled} value={leverage} onChange={(e) => set(Number(e.target.value), isolated)}>
        {choices.map((n) => (
          <option key={n} value={n}>
            {n}×
          </option>
        ))}
      </select>
    </div>
  );
}
