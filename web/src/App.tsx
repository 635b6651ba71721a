import { useEffect, useMemo, useState } from "react";
import { activity } from "./data/activity";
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
import { AccountPage } from "./explore/AccountPage";
import { BlockPage } from "./explore/BlockPage";
import { FillPage } from "./explore/FillPage";
import { Footer, Header } from "./Frame";
import { NetworkPage } from "./network/NetworkPage";
import { Guard } from "./parts/Guard";
import { TradePage } from "./trade/TradePage";

export function App({ site }: { site: Site }) {
  const [client, setClient] = useState(() => connect(site, savedLogin(site.genesis)));
  const session = useMemo((): Session => {
    const logIn = (login: Login | undefined) => {
      setClient(connect(site, login));
      saveLogin(site.genesis, login);
      activity.set([]);
      client.close();
    };
    return { ...site, client, logIn };
  }, [site, client]);
  useEffect(() => followOtherTabs(site.genesis), [site]);
  const route = useRoute();
  return (
    <SessionContext value={session}>
      <Header page={route[0] || "trade"} />
      <Guard key={route[0]}>{pageAt(route)}</Guard>
      <Footer />
    </SessionContext>
  );
}

function pageAt([page, first = "", second = ""]: string[]) {
  const isNumber = (text: string) => /^\d{1,15}$/.test(text);
  if (!page || page === "trade") return <TradePage name={first} />;
  if (page === "network") return <NetworkPage />;
  if (page === "block" && isNumber(first)) return <BlockPage key={first} height={Number(first)} />;
  if (page === "fill" && isNumber(first) && isNumber(second))
    return <FillPage height={Number(first)} sequence={Number(second)} />;
  if (page === "account") return <AccountPage address={first.toLowerCase()} />;
  return <p className="notice">There is no such page.</p>;
}
