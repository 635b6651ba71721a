// The four things that every page follows. Each is asked for once, and redraws only the components that read it.

import type { api, Block, IndexPrice, Market, Ticks } from "@halyard-exchange/client";
import { createContext, type ReactNode, use, useMemo } from "react";
import { useAccount } from "../account/account";
import { type Answer, STEADY, usePoll } from "./poll";
import { useSession } from "./session";

/** A poll's data outlasts its failures, so an index is of use for only so long after it came. */
const INDEX_LIFE_MS = 10_000;

const Head = createContext<Answer<Block>>({});
const Exchange = createContext<Answer<api.GetMarketsResponse>>({});
const Index = createContext<{ prices?: IndexPrice[]; isOld: boolean }>({ isOld: true });
const OwnAccount = createContext<Answer<api.GetAccountResponse | null>>({});

/** The newest block, whose commit has been verified. */
export const useHead = () => use(Head);
/** The markets, and whether money may move. */
export const useExchange = () => use(Exchange);
/** A market's index as a block proves it. Whatever is signed rests on this one, and not on a validator's word. */
export const useProvedIndex = (market: Market): Ticks | undefined => use(Index).prices?.[market.index]?.price;
/** Whether that index is too old to price an order by. A liar could choose it by withholding the later ones. */
export const useIndexIsOld = () => use(Index).isOld;
/** Its data is null for a visitor, and before the first deposit. */
export const useOwnAccount = () => use(OwnAccount);

export function Live({ children }: { children: ReactNode }) {
  const head = usePoll(STEADY, (client, options) => client.lastBlock(options), []);
  const exchange = usePoll(STEADY, (client, options) => client.query.getMarkets({}, options), []);
  const proved = usePoll(
    STEADY,
    async (client, options) => ({ prices: await client.currentIndex(options), at: Date.now() }),
    [],
  ).data;
  const isOld = !proved || Math.abs(Date.now() - proved.at) > INDEX_LIFE_MS;
  const index = useMemo(() => ({ prices: proved?.prices, isOld }), [proved, isOld]);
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
