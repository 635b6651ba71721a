import { useEffect, useState } from "react";
import { App } from "./App";
import { problemOf } from "./data/problem";
import { expectedGenesis, loadSite, pinGenesis, type Site } from "./data/session";

const RETRY_MS = 2000;

/** Fetches the genesis, and goes on only if it is the one that this browser knows. */
export function Start() {
  const [site, setSite] = useState<Site>();
  const [failure, setFailure] = useState<{ text: string }>();
  useEffect(() => {
    const load = () => loadSite().then(setSite, (error) => setFailure(problemOf(error)));
    const timer = setTimeout(load, failure ? RETRY_MS : 0);
    return () => clearTimeout(timer);
  }, [failure]);

  const other = site && expectedGenesis().find((hash) => hash !== site.genesis.hash);
  useEffect(() => {
    if (site && !other) pinGenesis(site.genesis);
  }, [site, other]);

  if (site) return other ? <OtherNetwork site={site} expected={other} /> : <App site={site} />;
  return (
    <p className="notice" role="status">
      {failure ? `This validator is not answering (${failure.text}). Trying again…` : "Loading Halyard…"}
    </p>
  );
}

function OtherNetwork({ site, expected }: { site: Site; expected: string }) {
  const accept = () => {
    pinGenesis(site.genesis);
    location.replace("/");
  };
  return (
    <main className="page narrow" role="alert">
      <h1>This is not the network that you expected</h1>
      <p>
        The genesis names the validators whose signatures make a fill final. This validator serves another one. That is normal if
        you have just started a new devnet. Otherwise, do not trade here.
      </p>
      <p>
        Expected: <code>{expected}</code>
      </p>
      <p>
        Served, as {site.genesis.chainId}: <code>{site.genesis.hash}</code>
      </p>
      <button onClick={accept}>Trust the new genesis</button>
    </main>
  );
}
