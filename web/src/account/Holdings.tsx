import type { Address, api } from "@halyard-exchange/client";
import { useState } from "react";
import { type Answer, narrow, STEADY, usePoll } from "../data/poll";
import { Choice } from "../parts/Choice";
import { openPositions } from "./account";
import { Fills } from "./Fills";
import { Funding, OrderHistory } from "./History";
import { OpenOrders } from "./OpenOrders";
import { Positions } from "./Positions";

const TABS = ["Positions", "Open orders", "Fills", "Order history", "Funding"] as const;
const MAX_ORDERS = 100;

/** An account's tables. They have buttons if it is this browser's own. */
export function Holdings({ address, account }: { address?: Address; account: Answer<api.GetAccountResponse | null> }) {
  const [tab, setTab] = useState<(typeof TABS)[number]>("Positions");
  const positions = narrow(account, openPositions);
  const orders = usePoll(
    STEADY,
    async (client, options) =>
      address ? client.query.getOpenOrders({ account: address, limit: MAX_ORDERS }, options) : undefined,
    [address],
  );
  const counts: Partial<Record<typeof tab, string | number>> = {
    Positions: positions.data?.length,
    "Open orders": orders.data?.nextAfterId ? `${MAX_ORDERS}+` : orders.data?.orders.length,
  };
  return (
    <section className="panel holdings">
      <Choice
        label="Table"
        options={TABS}
        value={tab}
        onChange={setTab}
        show={(tab) => (counts[tab] ? `${tab} (${counts[tab]})` : tab)}
      />
      {!address && <p className="notice">Your {tab.toLowerCase()} will show here once you have an account.</p>}
      {address && tab === "Positions" && <Positions address={address} positions={positions} />}
      {address && tab === "Open orders" && <OpenOrders address={address} orders={narrow(orders, (page) => page?.orders ?? [])} />}
      {address && tab === "Fills" && <Fills address={address} />}
      {address && tab === "Order history" && <OrderHistory address={address} />}
      {address && tab === "Funding" && <Funding address={address} />}
    </section>
  );
}
