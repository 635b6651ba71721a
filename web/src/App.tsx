import type { Genesis } from "@halyard-exchange/client";
import { useEffect, useMemo, useState } from "react";
import { Activity } from "./Activity";
import { activity, followEarlierOrders } from "./data/activity";
import { Live } from "./data/live";
import { usePhone } from "./data/phone";
import { SLOW, usePoll } from "./data/poll";
import { useRoute } from "./data/route";
import {
  connect,
  followOtherTabs,
  type Login,
  savedLogin,
  saveLogin,
  type Session,
  SessionContext,
  type Site,
} from "./data/session";
import { AccountPage, PortfolioPage } from "./explore/AccountPage";
import { BlockPage } from "./explore/BlockPage";
import { FillPage } from "./explore/FillPage";
import { Footer, Header } from "./Frame";
import { NetworkPage } from "./network/NetworkPage";
import { OpenDialog } from "./parts/Dialog";
import { Guard } from "./parts/Guard";
import { TradePage } from "./trade/TradePage";
import { VaultPage } from "./vaults/VaultPage";
import { VaultsPage } from "./vaults/VaultsPage";
import { ReceiptPage } from "./wallet/Receipt";

export function App({ site }: { site: Site }) {
  const [{ login, client }, setUser] = useState(() => userOf(site, savedLogin(site.genesis)));
  const [genesis, setTerms] = useState(site.genesis);
  const session = useMemo((): Session => {
    const logIn = (login: Login | undefined) => {
      const next = userOf({ ...site, genesis }, login);
      setUser(next);
      saveLogin(site.genesis, login);
      if (next.client.account !== client.account) activity.set([]);
      client.close();
    };
    return { ...site, genesis, client, login, logIn };
  }, [site, genesis, client, login]);
  useEffect(() => followOtherTabs(site.genesis), [site]);
  useEffect(() => followEarlierOrders(client), []);
  const route = useRoute();
  const page = route[0] || "trade";
  const listsActivity = !usePhone() && isTradePage(page);
  return (
    <SessionContext value={session}>
      <FollowTerms onChange={setTerms} />
      <Live>
        <Header page={page} />
        <Guard key={isTradePage(page) ? "trade" : page}>
          {pageAt(page, route.slice(1))}
          <OpenDialog />
        </Guard>
        {!listsActivity && <Activity toasts />}
        <Footer />
      </Live>
    </SessionContext>
  );
}

/** Keeps the session's markets up to date with the decrees that blocks prove. */
function FollowTerms({ onChange }: { onChange: (terms: Genesis) => void }) {
  const terms = usePoll(SLOW, (client, options) => client.updateTerms(options), []).data;
  useEffect(() => terms && onChange(terms), [terms]);
  return null;
}

const userOf = (site: Site, login: Login | undefined) => ({ login, client: connect(site, login) });

const isTradePage = (page: string) => page === "trade" || page === "chart";

function pageAt(page: string, [first = "", second = ""]: string[]) {
  const isNumber = (text: string) => /^\d{1,15}$/.test(text);
  const isCount = isNumber(first) && Number(first) > 0;
  if (isTradePage(page)) return <TradePage name={first} chartFirst={page === "chart"} />;
  if (page === "portfolio") return <PortfolioPage />;
  if (page === "vaults") return first ? <VaultPage key={first} address={first.toLowerCase()} /> : <VaultsPage />;
  if (page === "network") return <NetworkPage />;
  if (page === "block" && isCount) return <BlockPage key={first} height={Number(first)} />;
  if (page === "fill" && isCount && isNumber(second)) return <FillPage height={Number(first)} sequence={Number(second)} />;
  if (page === "receipt" && isCount) return <ReceiptPage number={BigInt(first)} />;
  if (page === "account") return <AccountPage address={first.toLowerCase()} />;
  return <p className="notice">There is no such page.</p>;
}
