import { type Charters, type Seat, seatsOf } from "@halyard-exchange/client";
import { type Answer, narrow } from "../data/poll";
import { useSession } from "../data/session";
import { fixed } from "../parts/format";
import { Table } from "../parts/Table";

/** The seats that decrees have added or retired, newest first. A block proves all that this shows. */
export function Seats({ charters }: { charters: Answer<Charters> }) {
  const { genesis } = useSession();
  const next = (charters.data?.asOf.height ?? 0) + 1;
  const changed = narrow(charters, (proved) =>
    seatsOf(genesis, proved)
      .map((seat, number) => ({ ...seat, number }))
      .filter(({ from, until }) => from > 1 || until)
      .reverse(),
  );
  if (!changed.data?.length) return null;
  return (
    <section className="card">
      <h2>Seats that have changed</h2>
      <Table
        what="seats"
        answer={changed}
        empty=""
        headings={["<Seat", "<Validator", "<State", "Power", "First block", "Last block"]}
      >
        {(seat) => (
          <tr key={seat.number} title={`Key ${seat.key}`}>
            <td className="left">{seat.number}</td>
            <td className="left">{seat.name}</td>
            <td className="left">{stateOf(seat, next)}</td>
            <td>{fixed(seat.power)}</td>
            <td>{fixed(seat.from)}</td>
            <td>{seat.until && fixed(seat.until - 1)}</td>
          </tr>
        )}
      </Table>
    </section>
  );
}

function stateOf({ from, until }: Seat, height: number): string {
  if (height < from) return "Joining";
  if (!until) return "Sitting";
  return height < until ? "Leaving" : "Retired";
}
