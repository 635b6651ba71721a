// The four things that every page follows. Each is asked for once, and redraws only the components that read it.

import type { api, Block, IndexPrice, Market, Ticks } from "@halyard-exchange/client";
import { createContext, type ReactNode, use, useMemo } from "react";
import { useAccount } from "../account/account";
import { isOldIndex } from "./age";
import { type Answer, STEADY, usePoll } from "./poll";
import { useSession } from "./session";

const Head = createContext<Answer<Block>>({});
const Exchange = createContext<Answer<api.GetMarketsResponse>>({});
const Index = createContext<{ prices?: IndexPrice[]; cameAt: number; isOld: boolean }>({ cameAt: 0, isOld: true });
const OwnAccount = createContext<Answer<api.GetAccountResponse | null>>({});

/** The newest block, whose commit has been verified. */
export const useHead = () => use(Head);
/** The markets, and whether money may move. */
export const useExchange = () => use(Exchange);
/** A market's index as a block proves it. Whatever is signed rests on this one, and not on a validator's word. */
export const useProvedIndex = (market: Market): Ticks | undefined => use(Index).prices?.[market.index]?.price;
/** Whether that index is too old to price an order by. A liar could choose it by withholding the later ones. */
export const useIndexIsOld = () => use(Index).isOld;
/** When that index came. An order that it prices carries this, since time goes by while nothing is redrawn. */
export const useIndexCameAt = () => use(Index).cameAt;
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
  const cameAt = proved?.at ?? 0;
  const isOld = isOldIndex(cameAt);
  const index = useMemo(() => ({ prices: proved?.prices, cameAt, isOld }), [proved, isOld]);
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
