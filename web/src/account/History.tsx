// An account's past orders, funding and transfers.

import { type Address, type api, parseMicros } from "@halyard-exchange/client";
import { useState } from "react";
import { SLOW, STEADY } from "../data/poll";
import { explain } from "../data/problem";
import { useSession } from "../data/session";
import { AccountLink } from "../parts/AccountLink";
import { openDialog } from "../parts/Dialog";
import { Check } from "../parts/Field";
import { asText } from "../parts/files";
import { dateTime, exactly, finePercent, isoTime, signed, sizeOf, tone, usd, words } from "../parts/format";
import { ReceiptDialog } from "../wallet/Receipt";
import { useAccount } from "./account";
import { ORDER_HEADINGS, OrderCells } from "./OpenOrders";
import { type History, MAX_PAGE_ROWS, Paged } from "./Paged";
import { deductionsOf, endsVaultDeposit, isWithdrawal, kindOf, useNameOfDeposit } from "./transfers";

const ORDERS: History<api.Order> = {
  what: "past orders",
  empty: "No order has ended yet.",
  headings: [...ORDER_HEADINGS, "Outcome"],
  periodMs: STEADY,
  list: async (client, request, options) => {
    const { orders, coverage } = await client.query.listOrders(request, options);
    // An order that its cancel overtook has no terms to show.
    return { items: orders.filter((order) => order.market), coverage };
  },
  columns: {
    time: (order) => isoTime(order.time),
    block: (order) => order.height,
    order_id: (order) => asText(order.id),
    client_id: (order) => asText(order.clientId),
    market: (order) => order.market,
    side: (order) => order.side,
    price: (order) => order.price,
    size: (order) => order.size,
    filled: (order) => order.filled,
    type: (order) => (order.schedule ? "twap" : order.timeInForce),
    reduce_only: (order) => order.reduceOnly,
    trigger: (order) => order.trigger,
    trigger_price: (order) => order.triggerPrice,
    status: (order) => order.status,
    reason: (order) => order.reason,
  },
};

export function OrderHistory({ address }: { address: Address }) {
  const { client } = useSession();
  return (
    <Paged history={ORDERS} address={address}>
      {(order) => (
        <tr key={order.id}>
          <OrderCells market={client.market(order.market)} order={order} />
          <td title={order.reason && explain(order.reason)}>
            {words(order.status)} <small>{order.reason.replaceAll("_", " ")}</small>
          </td>
        </tr>
      )}
    </Paged>
  );
}

const FUNDING: History<api.Funding> = {
  what: "funding payments",
  empty: "No funding has been paid or received yet.",
  headings: ["<Market", "<Time", "Position", "Rate", "Payment"],
  periodMs: SLOW,
  list: async (client, request, options) => {
    const { funding, coverage } = await client.query.listFunding(request, options);
    return { items: funding, coverage };
  },
  columns: {
    time: (payment) => isoTime(payment.time),
    block: (payment) => payment.height,
    market: (payment) => payment.market,
    position: (payment) => payment.position,
    index_price: (payment) => payment.indexPrice,
    rate: (payment) => payment.exactRate,
    amount: (payment) => payment.amount,
  },
};

export function Funding({ address }: { address: Address }) {
  const { client } = useSession();
  return (
    <Paged history={FUNDING} address={address}>
      {(payment) => (
        <tr key={`${payment.height} ${payment.market}`}>
          <td className="left">{payment.market}</td>
          <td className="left">{dateTime(payment.time)}</td>
          <td>{sizeOf(client.market(payment.market), payment.position)}</td>
          <td>{finePercent(payment.exactRate || payment.rate)}</td>
          <td className={tone(payment.amount)}>{signed(usd(payment.amount, 4))}</td>
        </tr>
      )}
    </Paged>
  );
}

/** What the account gained by it. */
const gainOf = ({ to, amount }: api.Transfer, account: Address) => (to === account ? amount : `-${amount}`);

/** The API leaves out the zero address, which a transfer can name all the same. */
const otherOf = ({ kind, from, to }: api.Transfer, account: Address) =>
  (to === account ? from : to) || (kind === "transfer" ? `0x${"0".repeat(40)}` : "");

/** Who is at the other end if no account is. */
const outsiderOf = ({ kind, destination }: api.Transfer) =>
  destination || (kind === "rewards" ? "Builders' and referrers' rewards" : "Custodians");

const TRANSFERS: History<api.Transfer> = {
  what: "transfers",
  empty: "No money has moved yet.",
  headings: ["<Kind", "Amount", "<From or to", "<Time", ""],
  periodMs: SLOW,
  list: async (client, request, options) => {
    const { transfers, coverage } = await client.query.listTransfers(request, options);
    return { items: transfers, coverage };
  },
  columns: {
    time: (transfer) => isoTime(transfer.time),
    block: (transfer) => transfer.height,
    kind: kindOf,
    amount: gainOf,
    other_account: otherOf,
    destination: (transfer) => asText(transfer.destination),
    receipt: (transfer) => (isWithdrawal(transfer) ? transfer.number : ""),
  },
};

/** A validator cannot pick them out, so each page is what is left of its longest page of transfers. */
const WITHDRAWALS: History<api.Transfer> = {
  ...TRANSFERS,
  what: "withdrawals",
  empty: "No withdrawals yet.",
  list: async (client, { account, range }, options) => {
    const { items, coverage } = await TRANSFERS.list(client, { account, range: { ...range, limit: MAX_PAGE_ROWS } }, options);
    return { items: items.filter(isWithdrawal), coverage };
  },
};

/** A deposit that has waited comes to a vault that takes it just as it comes back to a depositor whose deposit is not taken. */
const nameOf = (transfer: api.Transfer, isVault: boolean) =>
  endsVaultDeposit(transfer) && !isVault ? "Vault deposit given back" : words(kindOf(transfer));

const DepositName = ({ deposit }: { deposit: api.Transfer }) => useNameOfDeposit(deposit);

export function Transfers({ address }: { address: Address }) {
  const [onlyWithdrawals, setOnlyWithdrawals] = useState(false);
  const isOwn = address === useSession().client.account;
  const mayBeVault = useAccount(address).data?.isVault ?? !isOwn;
  return (
    <Paged
      history={onlyWithdrawals ? WITHDRAWALS : TRANSFERS}
      address={address}
      tools={<Check label="Only withdrawals" checked={onlyWithdrawals} onChange={setOnlyWithdrawals} />}
    >
      {(transfer) => {
        const [amount, other] = [gainOf(transfer, address), otherOf(transfer, address)];
        const deductions = deductionsOf([transfer]);
        const receipt = <ReceiptDialog account={address} id={Number(transfer.id)} />;
        return (
          <tr key={`${transfer.height} ${transfer.from} ${transfer.to} ${transfer.id} ${transfer.kind} ${transfer.number}`}>
            <td className="left">
              {transfer.kind === "deposit" ? <DepositName deposit={transfer} /> : nameOf(transfer, mayBeVault)}
              <small>{deductions && ` ${deductions}`}</small>
            </td>
            <td className={tone(amount)}>
              {signed(`${amount.startsWith("-") ? "−" : ""}${exactly(parseMicros(transfer.amount))}`)}
            </td>
            <td className="left long">{other ? <AccountLink address={other} /> : outsiderOf(transfer)}</td>
            <td className="left">{dateTime(transfer.time)}</td>
            <td>{isWithdrawal(transfer) && <button onClick={() => openDialog(receipt)}>Receipt {transfer.number}</button>}</td>
          </tr>
        );
      }}
    </Paged>
  );
}
