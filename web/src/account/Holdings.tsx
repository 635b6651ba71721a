import type { Address, api } from "@halyard-exchange/client";
import { useState } from "react";
import { type Answer, narrow } from "../data/poll";
import { Choice } from "../parts/Choice";
import { MAX_ORDERS, type OpenOrdersPage, openPositions } from "./account";
import { Fills } from "./Fills";
import { Funding, OrderHistory, Transfers } from "./History";
import { OpenOrders } from "./OpenOrders";
import { Positions } from "./Positions";

const TABS = ["Positions", "Open orders", "Fills", "Order history", "Funding", "Transfers"] as const;

interface Props {
  address?: Address;
  account: Answer<api.GetAccountResponse | null>;
  orders: Answer<OpenOrdersPage>;
}

/** An account's tables. They have buttons if it is this browser's own. */
export function Holdings({ address, account, orders }: Props) {
  const [tab, setTab] = useState<(typeof TABS)[number]>("Positions");
  const positions = narrow(account, openPositions);
  const counts: Partial<Record<typeof tab, string | number>> = {
    Positions: positions.data?.length,
    "Open orders": orders.data?.nextAfterId ? `${MAX_ORDERS}+` : orders.data?.orders.length,
  };
  return (
    <section className="panel holdings cards">
      <Choice
        label="Table"
        options={TABS}
        value={tab}
        onChange={setTab}
        show={(tab) => (counts[tab] ? `${tab} (${counts[tab]})` : tab)}
      />
      {!address && <p className="notice">Your {tab.toLowerCase()} will show here once you have an account.</p>}
      {address && tab === "Positions" && <Positions address={address} positions={positions} oldestOrders={orders.data} />}
      {address && tab === "Open orders" && <OpenOrders address={address} page={orders} />}
      {address && tab === "Fills" && <Fills address={address} />}
      {address && tab === "Order history" && <OrderHistory address={address} />}
      {address && tab === "Funding" && <Funding address={address} />}
      {address && tab === "Transfers" && <Transfers address={address} />}
    </section>
  );
}
