import type { Market } from "@halyard-exchange/client";
import { useEffect, useRef, useState } from "react";
import { act } from "../data/activity";
import { useSession } from "../data/session";
import type { Position } from "./margin";
import { maxLeverage } from "./plan";

const USUAL = [1, 2, 3, 5, 10, 20, 50];

interface Setting {
  leverage: number;
  isolated: boolean;
}

/** Shows the committed setting. Choosing another sends it. */
export function Leverage({ market, position }: { market: Market; position?: Position }) {
  const { client } = useSession();
  const [sending, setSending] = useState(false);
  const most = maxLeverage(market);
  const [leverage, isolated] = [Number(position?.leverage || most), position?.isolated ?? false];
  const choices = [...new Set([...USUAL.filter((n) => n < most), leverage, most])].sort((a, b) => a - b);
  // One action carries both settings. So a choice builds on the last that was sent, until the account shows that one.
  const sent = useRef<Setting & { market: Market }>(undefined);
  useEffect(() => {
    const isShown = !sending && sent.current?.leverage === leverage && sent.current.isolated === isolated;
    if (isShown || sent.current?.market !== market) sent.current = undefined;
  }, [market, leverage, isolated, sending]);
  const choose = (change: Partial<Setting>) => send({ leverage, isolated, ...sent.current, ...change });
  const send = async ({ leverage, isolated }: Setting) => {
    const own = (sent.current = { market, leverage, isolated });
    setSending(true);
    const what = `Set ${market.name} to ${leverage}× ${isolated ? "isolated" : "cross"}`;
    const setting = { market: market.index, leverage: leverage === most ? 0 : leverage, isolated };
    const [entry] = await act(client, { what, action: { kind: "set_leverage", ...setting } });
    if (sent.current && sent.current !== own) return;
    if (entry!.tone === "bad") sent.current = undefined;
    setSending(false);
  };
  const disabled = !client.account || !position;
  return (
    <div className="row even" aria-busy={sending}>
      <select
        aria-label="Margin mode"
        disabled={disabled}
        value={String(isolated)}
        onChange={(e) => choose({ isolated: e.target.value === "true" })}
      >
        <option value="false">Cross</option>
        <option value="true">Isolated</option>
      </select>
      <select
        aria-label="Leverage"
        disabled={disabled}
        value={leverage}
        onChange={(e) => choose({ leverage: Number(e.target.value) })}
      >
        {choices.map((n) => (
          <option key={n} value={n}>
            {n}×
          </option>
        ))}
      </select>
    </div>
  );
}
