import { Component, type ReactNode, useMemo, useState } from "react";
import { activity } from "./data/activity";
import { useRoute } from "./data/route";
import { connect, type Login, savedLogin, saveLogin, type Session, SessionContext, type Site } from "./data/session";
import { AccountPage } from "./explore/AccountPage";
import { BlockPage } from "./explore/BlockPage";
import { FillPage } from "./explore/FillPage";
import { Footer, Header } from "./Frame";
import { NetworkPage } from "./network/NetworkPage";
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

/** Most of what is drawn is a validator's word, which may be nonsense. */
class Guard extends Component<{ children: ReactNode }, { failure?: string }> {
  state: { failure?: string } = {};

  static getDerivedStateFromError = (error: unknown) => ({ failure: String(error) });

  render() {
    if (!this.state.failure) return this.props.children;
    return (
      <main className="page narrow" role="alert">
        <h1>This page could not be drawn</h1>
        <p>{this.state.failure}. Your orders are not affected. If it happens again, open another validator's address.</p>
        <button onClick={() => this.setState({ failure: undefined })}>Try again</button>
      </main>
    );
  }
}
