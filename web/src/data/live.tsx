// The four things that every page follows. Each is asked for once, and redraws only the components that read it.

import type { api, Block, IndexPrice, Market, Ticks } from "@halyard-exchange/client";
import { createContext, type ReactNode, use } from "react";
import { useAccount } from "../account/account";
import { type Answer, STEADY, usePoll } from "./poll";
import { useSession } from "./session";

const Head = createContext<Answer<Block>>({});
const Exchange = createContext<Answer<api.GetMarketsResponse>>({});
const Index = createContext<Answer<IndexPrice[]>>({});
const OwnAccount = createContext<Answer<api.GetAccountResponse | null>>({});

/** The newest block, whose commit has been verified. */
export const useHead = () => use(Head);
/** The markets, and whether money may move. */
export const useExchange = () => use(Exchange);
/** A market's index as a block proves it. Whatever is signed rests on this one, and not on a validator's word. */
export const useProvedIndex = (market: Market): Ticks | undefined => use(Index).data?.[market.index]?.price;
/** Its data is null for a visitor, and before the first deposit. */
export const useOwnAccount = () => use(OwnAccount);

export function Live({ children }: { children: ReactNode }) {
  const head = usePoll(STEADY, (client, options) => client.lastBlock(options), []);
  const exchange = usePoll(STEADY, (client, options) => client.query.getMarkets({}, options), []);
  const index = usePoll(STEADY, (client, options) => client.currentIndex(options), []);
  const account = useAccount(useSession().client.account);
  return (
    <Head value={head}>
      <Exchange value={exchange}>
        <Index value={index}>
          <OwnAccount value={account}>{children}</OwnAccount>
        </Index>
      </Exchange>
    </Head>
  );
}
