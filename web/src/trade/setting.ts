import type { Market } from "@halyard-exchange/client";
import { useMemo } from "react";
import { useExchange, useIndexCameAt, useIndexIsOld, useOwnAccount, useProvedIndex } from "../data/live";
import { useSession } from "../data/session";
import type { Depth } from "./depth";
import { type Setting, stakeOf } from "./plan";

/** All that an estimate of an order rests on, once it has all come. */
export function useSetting(market: Market, depth: Depth | undefined): Setting | undefined {
  const { rules, markets } = useSession().genesis;
  const states = useExchange().data?.markets;
  const account = useOwnAccount().data;
  const index = useProvedIndex(market);
  const indexIsOld = useIndexIsOld();
  const indexCameAt = useIndexCameAt();
  const stake = useMemo(() => {
    const staleMarkets = markets.filter(({ index }) => states?.[index]?.stale);
    return index && account !== undefined ? stakeOf(market, account ?? undefined, index, staleMarkets) : undefined;
  }, [market, markets, index, account, states]);
  return stake && depth && { rules, market, state: states?.[market.index], stake, index: index!, indexIsOld, indexCameAt, depth };
}
