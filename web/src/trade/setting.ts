import { type Market, parseMicros } from "@halyard-exchange/client";
import { useMemo } from "react";
import { useExchange, useIndexCameAt, useIndexIsOld, useOwnAccount, useProvedIndex } from "../data/live";
import { SLOW, usePoll } from "../data/poll";
import { useSession } from "../data/session";
import { useStanding } from "../wallet/standing";
import type { Depth } from "./depth";
import { type Setting, stakeOf } from "./plan";

/** The rate that the account has approved for every order of this browser's key, in millionths. */
function useBuilderFee(): bigint | undefined {
  const { stage, key } = useStanding();
  const rewards = usePoll(
    SLOW,
    async (client, options) => (stage === "ready" ? client.query.getRewards({ account: client.account }, options) : undefined),
    [stage, key],
  ).data;
  const approval = rewards?.builders.find((approval) => approval.key === key);
  return approval && parseMicros(approval.rate);
}

/** All that an estimate of an order rests on, once it has all come. */
export function useSetting(market: Market, depth: Depth | undefined): Setting | undefined {
  const { rules, markets } = useSession().genesis;
  const states = useExchange().data?.markets;
  const account = useOwnAccount().data;
  const index = useProvedIndex(market);
  const indexIsOld = useIndexIsOld();
  const indexCameAt = useIndexCameAt();
  const builderFee = useBuilderFee();
  const stake = useMemo(() => {
    const staleMarkets = markets.filter(({ index }) => states?.[index]?.stale);
    return index && account !== undefined ? stakeOf(market, account ?? undefined, index, staleMarkets) : undefined;
  }, [market, markets, index, account, states]);
  return (
    stake &&
    depth && { rules, market, state: states?.[market.index], stake, index: index!, indexIsOld, indexCameAt, depth, builderFee }
  );
}
