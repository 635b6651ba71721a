// The fees that the account has agreed to pay builders, and what it has earned as a builder or a referrer.

import { type api, parseMicros } from "@halyard-exchange/client";
import { Send } from "../account/Send";
import { narrow, STEADY, usePoll } from "../data/poll";
import { useSession } from "../data/session";
import { AccountLink } from "../parts/AccountLink";
import { Dialog, openDialog, SendForm } from "../parts/Dialog";
import { Fact, Facts } from "../parts/Facts";
import { exactly, fixed, money, percent, shortHex, usd } from "../parts/format";
import { Table } from "../parts/Table";
import { useOwner, useStanding } from "../wallet/standing";

const CENT = 10_000n;

export function Rewards() {
  const { client } = useSession();
  const { isOwner } = useStanding();
  const answer = usePoll(STEADY, (client, options) => client.query.getRewards({ account: client.account }, options), [client]);
  const rewards = answer.data;
  const unclaimed = parseMicros(rewards?.unclaimed || "0");
  const claim = `Claim ${unclaimed < CENT ? exactly(unclaimed) : money(unclaimed)}`;
  return (
    <section className="card cards">
      <h2>
        Builders and referrals
        {unclaimed > 0n && (
          <Send what={claim} action={() => ({ kind: "claim_rewards" })}>
            {claim}
          </Send>
        )}
      </h2>
      {rewards && (
        <Facts layout="strip">
          {rewards.referrer && (
            <Fact label="Your referrer">
              <AccountLink address={rewards.referrer} />
            </Fact>
          )}
          {rewards.code && <Fact label="Your code">{`${rewards.code}, used by ${fixed(rewards.referred)}`}</Fact>}
          <Fact label="Earned as a builder">{usd(rewards.asBuilder)}</Fact>
          <Fact label="Earned as a referrer">{usd(rewards.asReferrer)}</Fact>
        </Facts>
      )}
      <Table
        what="approved fees"
        answer={narrow(answer, ({ builders }) => builders)}
        empty="You have approved no builder's fee."
        headings={["<Builder", "Fee", "<Paid on", ""]}
      >
        {(approval) => (
          <tr key={approval.builder + approval.key}>
            <td className="left">
              <AccountLink address={approval.builder} />
            </td>
            <td>{`${approval.key ? "" : "Up to "}${percent(approval.rate, 4)}`}</td>
            <td className="left">{approval.key ? `Every order of the key ${shortHex(approval.key)}` : "Orders that name it"}</td>
            <td>{isOwner && <button onClick={() => openDialog(<RevokeDialog approval={approval} />)}>Revoke</button>}</td>
          </tr>
        )}
      </Table>
      <p className="note">
        To make a referral code, or to enter one, use the command: <code>halyard rewards register</code> or{" "}
        <code>halyard rewards referrer</code>.
      </p>
    </section>
  );
}

function RevokeDialog({ approval: { builder } }: { approval: api.BuilderApproval }) {
  const { actAsOwner, busyLabel } = useOwner();
  const what = `Revoke the builder ${shortHex(builder)}`;
  return (
    <Dialog title={what}>
      <SendForm
        label="Revoke its fees"
        busyLabel={busyLabel}
        send={() => actAsOwner(what, { kind: "approve_builder", builder, rate: 0 })}
      >
        <p>Every approval that you have given this builder ends. Your open orders stay, and pay it nothing more.</p>
      </SendForm>
    </Dialog>
  );
}
