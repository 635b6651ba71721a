// A withdrawal's receipt, on which the custodians pay.

import type { Address, ID } from "@halyard-exchange/client";
import { Payment } from "../bridge/Payment";
import { ONCE, usePoll } from "../data/poll";
import { link } from "../data/route";
import { useSession } from "../data/session";
import { closeDialog, Dialog } from "../parts/Dialog";
import { Fact, Facts } from "../parts/Facts";
import { download } from "../parts/files";
import { exactly, fixed } from "../parts/format";
import { Pending } from "../parts/Table";

interface Props {
  account: Address;
  id: ID;
}

export const ReceiptDialog = (props: Props) => (
  <Dialog title="Withdrawal receipt">
    <Receipt {...props} />
  </Dialog>
);

/** Finds a receipt by its number, which needs no account's history. */
export function ReceiptPage({ number }: { number: bigint }) {
  const found = usePoll(ONCE, (client, options) => client.query.getWithdrawal({ number }, options), [number]);
  const withdrawal = found.data?.withdrawal;
  return (
    <main className="page">
      <h1>Withdrawal receipt</h1>
      <section className="card">
        {withdrawal ? (
          <Receipt account={withdrawal.account} id={Number(withdrawal.id)} />
        ) : (
          <Pending answer={found} what={`receipt ${number}`} />
        )}
      </section>
    </main>
  );
}

/** All that this shows is read from the receipt's proof. */
function Receipt({ account, id }: Props) {
  const proved = usePoll(ONCE, (client, options) => client.withdrawalReceipt(account, id, options), [account, id]);
  const { bridge } = useSession();
  if (!proved.data) return <Pending answer={proved} what="the receipt" />;
  const { receipt, withdrawal } = proved.data;
  const save = () => download(`receipt-${withdrawal.number}.json`, "application/json", [JSON.stringify(receipt)]);
  return (
    <div className="stack">
      <Facts>
        <Fact label="Receipt">No. {withdrawal.number}</Fact>
        <Fact label="Amount">{exactly(withdrawal.amount)}</Fact>
        <Fact label="Pay to">
          <code>{withdrawal.destination}</code>
        </Fact>
        <Fact label="Verified">
          <a href={link.block(withdrawal.height)} onClick={closeDialog}>
            ✓ Block {fixed(withdrawal.height)}
          </a>
        </Fact>
      </Facts>
      {bridge ? (
        <Payment withdrawal={withdrawal} />
      ) : (
        <p className="note">
          Give this file to a custodian to be paid. To get it again, see the Transfers table, or search for “receipt{" "}
          {withdrawal.number}”.
        </p>
      )}
      <button className="primary" onClick={save}>
        Download the receipt
      </button>
    </div>
  );
}
