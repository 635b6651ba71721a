import { link } from "../data/route";
import { useSession } from "../data/session";
import { FUNDS } from "../wallet/payee";
import { shortHex, words } from "./format";

export function AccountLink({ address }: { address: string }) {
  const { client } = useSession();
  return (
    <a href={link.account(address)} title={address}>
      {FUNDS[address] ? words(FUNDS[address]) : shortHex(address)}
      {address === client.account && " (you)"}
    </a>
  );
}
