import type { api } from "@halyard-exchange/client";
import { SLOW, STEADY, usePoll } from "../data/poll";
import { link } from "../data/route";
import { useSession } from "../data/session";
import { Fact, Facts } from "../parts/Facts";
import { clock, fixed, words } from "../parts/format";
import { Pending, Table } from "../parts/Table";
import { Decrees } from "./Decrees";
import { Seats } from "./Seats";

const LISTED_BLOCKS = 10;
const LEAST_SCALE_MS = 1000;

export function NetworkPage() {
  const { genesis } = useSession();
  const network = usePoll(STEADY, (client, options) => client.query.getNetwork({}, options), []);
  const charters = usePoll(SLOW, (client, options) => client.charters(options), []);
  const { data } = network;
  return (
    <main className="page">
      <h1>Network</h1>
      {data ? (
        <div className={network.problem ? "sections stale" : "sections"}>
          <Summary network={data} />
          <Regions network={data} />
          <Blocks network={data} />
        </div>
      ) : (
        <Pending answer={network} what="the network" />
      )}
      <Seats charters={charters} />
      <Decrees charters={charters} />
      <section className="card prose">
        <h2>What this browser trusts</h2>
        <p>
          It checks every fill and outcome that it calls final against the signatures of the validators in this genesis, or of
          those that they have handed over to. It will stop if it is ever served another:
        </p>
        <code>{genesis.hash}</code>
        <p>
          Compare that with a hash from someone you trust. The genesis and this page's code both came from {location.host}, and a
          validator that alters the code can show anything and take your key. Open the page only from one that you run or trust.
        </p>
      </section>
    </main>
  );
}

/** Seats that are retired, or still to come, have no power. */
const sitting = (network: api.GetNetworkResponse) => network.validators.filter((v) => v.power > 0n);

function Summary({ network }: { network: api.GetNetworkResponse }) {
  const validators = sitting(network);
  const name = (index: number) => network.validators[index]?.name ?? index;
  const count = (test: (v: api.NetworkValidator) => boolean) => validators.filter(test).length;
  const differing = count((v) => v.book === "differs");
  const liars = count((v) => v.caughtLying);
  const total = validators.reduce((sum, v) => sum + v.power, 0n);
  return (
    <section className="card">
      <Facts layout="strip">
        <Fact label="Validators up">{`${count((v) => v.state === "up")} of ${validators.length}`}</Fact>
        {liars > 0 && (
          <Fact label="Caught lying" tone="bad">
            {liars}
          </Fact>
        )}
        <Fact label="Voting power" tone={network.votingPower < network.quorumPower ? "bad" : undefined}>
          {`${network.votingPower} of ${total}, needs ${network.quorumPower}`}
        </Fact>
        <Fact label="Books" tone={differing ? "bad" : undefined}>
          {differing ? `${differing} differ` : `${count((v) => v.book === "agrees")} agree, none differs`}
        </Fact>
        <Fact label="Proposer">{name(network.proposer)}</Fact>
        <Fact label="Block time">{fixed(Number(network.blockIntervalUs) / 1000)} ms</Fact>
        <Fact label="Fills a second">{fixed(network.fillsPerSecond, 1)}</Fact>
        <Fact label="Outcomes a second" hint="Orders that rested or ended, and other actions">
          {fixed(network.outcomesPerSecond)}
        </Fact>
        <Fact label="Resting orders">{fixed(network.blocks.findLast((block) => !block.empty)?.bookOrders ?? 0)}</Fact>
      </Facts>
      <p className="note">
        As {network.validator < network.validators.length ? name(network.validator) : "this observer"} sees it. None of this is
        proven.
      </p>
    </section>
  );
}

function Regions({ network }: { network: api.GetNetworkResponse }) {
  const regions = [...new Set(sitting(network).map((v) => v.region))];
  return regions.map((region) => (
    <section key={region} className="card">
      <h2>{region || (regions.length > 1 ? "No region given" : "Validators")}</h2>
      <ul className="validators">
        {sitting(network)
          .filter((v) => v.region === region)
          .map((v) => (
            <Validator key={v.index} v={v} network={network} />
          ))}
      </ul>
    </section>
  ));
}

function Validator({ v, network }: { v: api.NetworkValidator; network: api.GetNetworkResponse }) {
  const faults = [v.caughtLying && "Caught lying", v.book === "differs" && "Book differs", v.passedOver && "Passed over"].filter(
    Boolean,
  );
  const tone = v.state === "down" || v.caughtLying || v.book === "differs" ? "bad" : v.state === "up" ? "good" : "waiting";
  const silence = v.lastHeard ? `Silent for ${fixed(Number(network.clock - v.lastHeard) / 1e6)} s` : "Never heard from";
  const book = v.bookHeight ? `Book at ${fixed(v.bookHeight)}${v.book === "agrees" ? ", agrees" : ""}` : "No book";
  return (
    <li aria-label={v.name} className={v.index === network.proposer ? "proposer" : undefined}>
      <b>{v.name}</b>
      <span className={`pulse ${tone}`}>{words(v.state)}</span>
      <small>{v.state === "down" ? silence : book}</small>
      <small>{v.index === network.proposer && "Proposer"}</small>
      {faults.length > 0 && <small className={tone === "bad" ? "bad" : "waiting"}>{faults.join(" · ")}</small>}
    </li>
  );
}

function Blocks({ network: { blocks, validators } }: { network: api.GetNetworkResponse }) {
  const timed = blocks.slice(1).map((block, i) => ({ block, ms: Math.max(0, Number(block.time - blocks[i]!.time) / 1000) }));
  const longest = Math.max(1, ...timed.map(({ ms }) => ms));
  return (
    <section className="card cards">
      <h2>
        Block times <small>longest {fixed(longest)} ms</small>
      </h2>
      <div className="bars" role="img" aria-label={`The times of the last ${timed.length} blocks`}>
        {timed.map(({ block, ms }) => (
          <i
            key={block.height}
            className={block.empty ? "empty" : undefined}
            style={{ height: `${(100 * ms) / Math.max(longest, LEAST_SCALE_MS)}%` }}
            title={`Block ${fixed(block.height)}: ${fixed(ms)} ms`}
          />
        ))}
      </div>
      <Table
        what="blocks"
        answer={{ data: timed.slice(-LISTED_BLOCKS).reverse() }}
        empty="No blocks yet."
        headings={["<Block", "<Proposer", "Time", "Took", "Fills", "Resting orders"]}
      >
        {({ block, ms }) => (
          <tr key={block.height}>
            <td className="left">
              <a href={link.block(block.height)}>{fixed(block.height)}</a>
            </td>
            <td className="left">{validators[block.proposer]?.name}</td>
            <td>{clock(block.time)}</td>
            <td>{fixed(ms)} ms</td>
            <td>{fixed(block.fills)}</td>
            <td>{block.empty ? "Empty block" : fixed(block.bookOrders)}</td>
          </tr>
        )}
      </Table>
    </section>
  );
}
