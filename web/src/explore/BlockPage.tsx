import { seatsOf } from "@halyard-exchange/client";
import { useState } from "react";
import { narrow, ONCE, usePoll } from "../data/poll";
import { link } from "../data/route";
import { useSession } from "../data/session";
import { AccountLink } from "../parts/AccountLink";
import { Fact, Facts } from "../parts/Facts";
import { dateTime, fixed, priceOf, sizeOf, words } from "../parts/format";
import { Pending, Table } from "../parts/Table";

const PAGE_OF_FILLS = 100;

export function BlockPage({ height }: { height: number }) {
  const { client, genesis } = useSession();
  const [first, setFirst] = useState(0);
  const proved = usePoll(ONCE, (client, options) => client.block(height, options), [height]);
  const page = { height: BigInt(height), fromSequence: first, limit: PAGE_OF_FILLS };
  const claimed = usePoll(ONCE, (client, options) => client.query.getBlock(page, options), [height, first]);
  const charters = usePoll(ONCE, (client, options) => client.charters(options), []);
  const block = proved.data;
  const header = block?.header;
  // An earlier release knows no pages, and gives every fill.
  const isOnPage = ({ sequence }: { sequence: number }) => sequence >= first && sequence < first + PAGE_OF_FILLS;
  return (
    <main className="page">
      <h1>
        Block {fixed(block?.height ?? height)}
        <nav>
          {height > 1 && <a href={link.block(height - 1)}>← Previous</a>}
          <a href={link.block(height + 1)}>Next →</a>
        </nav>
      </h1>
      {!block && <Pending answer={proved} what="the block" />}
      {block && (
        <section className="card">
          <Facts>
            <Fact label="Commit" tone="good">
              ✓ Verified by this browser: over two thirds of the validators signed it
              {client.isOutlived(block.height) && ", and today’s validators signed a block that descends from it"}
            </Fact>
            <Fact label="Time">{dateTime(block.time)}</Fact>
            <Fact label="Proposer" hint="The validator's word">
              {seatsOf(genesis, charters.data ?? { all: [] })[claimed.data?.block?.proposer ?? -1]?.name}
            </Fact>
            {!header && <Fact label="Contents">Empty: it raised the height and did nothing else</Fact>}
            {header?.reset && <Fact label="Book reset">Every order from before this block is gone</Fact>}
            {header && (
              <>
                <Fact label="Fills">{fixed(header.fills.count)}</Fact>
                <Fact label="Withdrawals">{fixed(header.withdrawals.count)}</Fact>
                <Fact label="Statements">{fixed(header.statements.count)}</Fact>
                <Fact label="Resting orders">{fixed(header.bookOrders)}</Fact>
                <Fact label="Ledger root">
                  <code>{header.ledger}</code>
                </Fact>
              </>
            )}
          </Facts>
        </section>
      )}
      {header && header.fills.count > 0 && (
        <section className="card cards">
          <h2>
            Fills <small>as the validator lists them; open one to verify it</small>
          </h2>
          <Table
            what="fills"
            answer={narrow(claimed, ({ fills }) => fills.filter(isOnPage))}
            empty="The validator lists none, though the block has some."
            headings={["<Fill", "<Market", "<Kind", "<Taker's side", "Price", "Size", "Taker", "Maker"]}
          >
            {(fill) => (
              <tr key={fill.sequence}>
                <td className="left">
                  <a href={link.fill(block.height, fill.sequence)}>{`${block.height}.${fill.sequence}`}</a>
                </td>
                <td className="left">{fill.market}</td>
                <td className="left">{words(fill.cause || fill.kind)}</td>
                <td className={`left ${fill.takerSide}`}>{words(fill.takerSide)}</td>
                <td>{priceOf(client.market(fill.market), fill.price)}</td>
                <td>{sizeOf(client.market(fill.market), fill.size)}</td>
                <td>{fill.taker && <AccountLink address={fill.taker.account} />}</td>
                <td>{fill.maker && <AccountLink address={fill.maker.account} />}</td>
              </tr>
            )}
          </Table>
          {first > 0 && <button onClick={() => setFirst(first - PAGE_OF_FILLS)}>Earlier fills</button>}
          {header.fills.count > first + PAGE_OF_FILLS && (
            <button onClick={() => setFirst(first + PAGE_OF_FILLS)}>Later fills</button>
          )}
        </section>
      )}
    </main>
  );
}
