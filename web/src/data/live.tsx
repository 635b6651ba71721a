// The three things that every page follows. Each is asked for once, and redraws only the components that read it.

import type { api, Block } from "@halyard-exchange/client";
import { createContext, type ReactNode, use } from "react";
import { useAccount } from "../account/account";
import { type Answer, STEADY, usePoll } from "./poll";
import { useSession } from "./session";

const Head = createContext<Answer<Block>>({});
const Exchange = createContext<Answer<api.GetMarketsResponse>>({});
const OwnAccount = createContext<Answer<api.GetAccountResponse | null>>({});

/** The newest block, whose commit has been verified. */
export const useHead = () => use(Head);
/** The markets, and whether money may move. */
export const useExchange = () => use(Exchange);
/** Its data is null for a visitor, and before the first deposit. */
export const useOwnAccount = () => use(OwnAccount);

export function Live({ children }: { children: ReactNode }) {
  const head = usePoll(STEADY, (client, options) => client.head(options), []);
  const exchange = usePoll(STEADY, (client, options) => client.query.getMarkets({}, options), []);
  const account = useAccount(useSession().client.account);
  return (
    <Head value={head}>
      <Exchange value={exchange}>
        <OwnAccount value={account}>{children}</OwnAccount>
      </Exchange>
    </Head>
  );
}
