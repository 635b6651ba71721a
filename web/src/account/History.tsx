import type { Address, api } from "@halyard-exchange/client";
import { narrow, SLOW, STEADY, usePoll } from "../data/poll";
import { explain } from "../data/problem";
import { useSession } from "../data/session";
import { AccountLink } from "../parts/AccountLink";
import { openDialog } from "../parts/Dialog";
import { dateTime, percent, signed, sizeOf, tone, usd, words } from "../parts/format";
import { Table } from "../parts/Table";
import { ReceiptDialog } from "../wallet/Money";
import { ORDER_HEADINGS, OrderCells } from "./OpenOrders";

/** The newest entries of a history. */
export const LATEST = { limit: 50 };

const GAPS: Record<string, string> = {
  missed: "This validator missed some blocks, so entries may be missing.",
  trailing: "This validator's history is behind, so the newest entries may be missing.",
  pruned: "This validator does not keep older entries.",
  unfilled_pruned: "This validator does not keep older orders that never filled.",
  book_reset: "The book was reset. Orders that were open then are not listed.",
};

/** Whether a page lacks blocks that the validator should have, so that its sums and its newest entries may be wrong. */
export const lacksBlocks = (coverage?: api.Coverage) =>
  coverage?.gaps.some(({ cause }) => cause === "missed" || cause === "trailing") ?? false;

/** Says what a page of history is known to lack. */
export function Gaps({ coverage }: { coverage?: api.Coverage }) {
  const notes = new Set([
    ...(coverage?.gaps ?? []).map((gap) => GAPS[gap.cause]),
    coverage?.next.length ? "Only the newest are shown." : undefined,
  ]);
  const text = [...notes].filter(Boolean).join(" ");
  return text && <p className="note gaps">{text}</p>;
}

export function OrderHistory({ address }: { address: Address }) {
  const { client } = useSession();
  const page = usePoll(STEADY, (client, options) => client.query.listOrders({ account: address, range: LATEST }, options), [
    address,
  ]);
  // An order that its cancel overtook has no terms to show.
  const orders = narrow(page, ({ orders }) => orders.filter((order) => order.market));
  return (
    <>
      <Table what="past orders" answer={orders} empty="No order has ended yet." headings={[...ORDER_HEADINGS, "Outcome"]}>
        {(order) => (
          <tr key={order.id}>
            <OrderCells market={client.market(order.market)} order={order} />
            <td title={order.reason && explain(order.reason)}>
              {words(order.status)} <small>{order.reason.replaceAll("_", " ")}</small>
            </td>
          </tr>
        )}
      </Table>
      <Gaps coverage={page.data?.coverage} />
    </>
  );
}

export function Funding({ address }: { address: Address }) {
  const { client } = useSession();
  const page = usePoll(SLOW, (client, options) => client.query.listFunding({ account: address, range: LATEST }, options), [
    address,
  ]);
  return (
    <>
      <Table
        what="funding payments"
        answer={narrow(page, ({ funding }) => funding)}
        empty="No funding has been paid or received yet."
        headings={["<Market", "<Time", "Position", "Rate", "Payment"]}
      >
        {(payment) => (
          <tr key={`${payment.height} ${payment.market}`}>
            <td className="left">{payment.market}</td>
            <td className="left">{dateTime(payment.time)}</td>
            <td>{sizeOf(client.market(payment.market), payment.position)}</td>
            <td>{percent(payment.rate, 4)}</td>
            <td className={tone(payment.amount)}>{signed(usd(payment.amount, 4))}</td>
          </tr>
        )}
      </Table>
      <Gaps coverage={page.data?.coverage} />
    </>
  );
}

export function Transfers({ address }: { address: Address }) {
  const page = usePoll(SLOW, (client, options) => client.query.listTransfers({ account: address, range: LATEST }, options), [
    address,
  ]);
  return (
    <>
      <Table
        what="transfers"
        answer={narrow(page, ({ transfers }) => transfers)}
        empty="No money has moved yet."
        headings={["<Kind", "Amount", "<From or to", "<Time", ""]}
      >
        {(transfer) => {
          const incoming = transfer.to === address;
          // The API leaves out the zero address, which a transfer can name all the same.
          const other = (incoming ? transfer.from : transfer.to) || (transfer.kind === "transfer" && `0x${"0".repeat(40)}`);
          const amount = incoming ? transfer.amount : `-${transfer.amount}`;
          const receipt = <ReceiptDialog account={address} id={Number(transfer.id)} />;
          return (
            <tr key={`${transfer.height} ${transfer.from} ${transfer.id}`}>
              <td className="left">{words(transfer.kind)}</td>
              <td className={tone(amount)}>{signed(usd(amount))}</td>
              <td className="left long">{other ? <AccountLink address={other} /> : transfer.destination || "Custodians"}</td>
              <td className="left">{dateTime(transfer.time)}</td>
              <td>{transfer.kind === "withdrawal" && <button onClick={() => openDialog(receipt)}>Receipt</button>}</td>
            </tr>
          );
        }}
      </Table>
      <Gaps coverage={page.data?.coverage} />
    </>
  );
}
