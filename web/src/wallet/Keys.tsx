// The keys that may trade for the account: this browser's, other browsers' and bots'.

import { type api, timeOf } from "@halyard-exchange/client";
import { useState } from "react";
import { useAccount } from "../account/account";
import { useOwnAccount } from "../data/live";
import { narrow } from "../data/poll";
import { useSession } from "../data/session";
import { Choice } from "../parts/Choice";
import { Dialog, openDialog, SendForm } from "../parts/Dialog";
import { Check, Field } from "../parts/Field";
import { shortHex } from "../parts/format";
import { Table } from "../parts/Table";
import { attempt } from "../parts/typed";
import { readKey } from "./payee";
import { useOwner, useStanding } from "./standing";

const DAY_MS = 86_400_000;
const LIVES = { "7 days": 7, "30 days": 30, "180 days": 180, "No expiry": undefined };
type Life = keyof typeof LIVES;
/** A key that never expires has a time beyond this. */
const NEVER = BigInt(timeOf(Date.UTC(2200, 0)));

const dateFormat = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium" });
const expiryOf = ({ until }: api.Key) => (until > NEVER ? "Never" : dateFormat.format(Number(until) / 1000));

export function Keys() {
  const { clock } = useSession();
  const { key: ownKey, isOwner } = useStanding();
  const now = BigInt(timeOf(clock()));
  const keys = narrow(useOwnAccount(), (account) => account?.keys.filter((key) => key.until > now) ?? []);
  return (
    <section className="card cards">
      <h2>
        Trading keys
        {isOwner && <button onClick={() => openDialog(<AddKeyDialog />)}>Add a key</button>}
      </h2>
      <p className="note">A trading key places and cancels orders for this account. It cannot withdraw or transfer.</p>
      <Table what="trading keys" answer={keys} empty="No trading keys." headings={["<Name", "<Address", "<Expires", ""]}>
        {(key) => (
          <tr key={key.address}>
            <td className="left">
              {key.name || "Unnamed"} {key.address === ownKey && <small>this browser</small>}
            </td>
            <td className="left" title={key.address}>
              {shortHex(key.address)}
            </td>
            <td className="left">{expiryOf(key)}</td>
            <td>{isOwner && <button onClick={() => openDialog(<RevokeDialog target={key} />)}>Revoke</button>}</td>
          </tr>
        )}
      </Table>
    </section>
  );
}

function RevokeDialog({ target }: { target: api.Key }) {
  const { actAsOwner, busyLabel } = useOwner();
  const revoke = () =>
    actAsOwner(`Revoke the key ${shortHex(target.address)}`, { kind: "remove_key", name: target.name, key: target.address });
  return (
    <Dialog title={`Revoke ${target.name || shortHex(target.address)}`}>
      <SendForm label="Revoke the key" busyLabel={busyLabel} send={revoke}>
        <p>Every open order that this key signed will end, stop-losses included. Positions stay open.</p>
      </SendForm>
    </Dialog>
  );
}

function AddKeyDialog() {
  const { login, clock } = useSession();
  const { actAsOwner, busyLabel } = useOwner();
  const account = useOwnAccount().data;
  const keys = account?.keys ?? [];
  const [name, setName] = useState("");
  const [address, setAddress] = useState("");
  const [life, setLife] = useState<Life>("180 days");
  const { value: key, mistake } = attempt(() => (account && address.trim() ? readKey(address.trim(), account) : undefined));
  const hasNames = login?.wallet !== undefined;
  const isAccount = Boolean(useAccount(hasNames ? key : undefined).data);
  const refusal = mistake ?? (isAccount ? "That address has an account of its own. Make a new key for the bot." : undefined);
  const replaces = hasNames && keys.some((other) => other.name === name.trim());
  const existing = keys.find((other) => other.address === key && other.until > timeOf(clock()));
  const [confirmed, setConfirmed] = useState<string>();
  const isMeant = !existing || confirmed === key;
  const add = () => {
    const days = LIVES[life];
    const until = days && timeOf(clock() + days * DAY_MS);
    return actAsOwner(`Add the key ${shortHex(key!)}`, { kind: "approve_key", key: key!, name: name.trim(), until });
  };
  return (
    <Dialog title="Add a trading key">
      <SendForm
        label="Add the key"
        busyLabel={busyLabel}
        send={key && !refusal && isMeant ? add : undefined}
        warning={refusal ?? (replaces ? "This replaces the key of that name, and ends its orders." : undefined)}
      >
        <p>Make a key where your bot runs, and give its address here. Its secret never has to leave that machine.</p>
        {hasNames && <Field label="Name" placeholder="My bot" value={name} onChange={setName} />}
        <Field label="Address" placeholder="0x…" value={address} onChange={setAddress} />
        <Choice label="Life" className="switch" options={Object.keys(LIVES) as Life[]} value={life} onChange={setLife} />
        {existing && (
          <>
            <p className="warning">
              That is already a trading key of this account. Name: {existing.name || "Unnamed"}. Expires: {expiryOf(existing)}.
            </p>
            <Check
              label={`Change its ${hasNames ? "name and " : ""}expiry`}
              checked={isMeant}
              onChange={(on) => setConfirmed(on ? key : undefined)}
            />
          </>
        )}
        <p className="note">When a key expires, its open orders end with it.</p>
      </SendForm>
    </Dialog>
  );
}
