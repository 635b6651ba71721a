import { link } from "../data/route";
import { useSession } from "../data/session";
import { shortHex } from "./format";

export function AccountLink({ address }: { address: string }) {
  const { client } = useSession();
  return (
    <a href={link.account(address)} title={address}>
      {shortHex(address)}
      {address === client.account && " (you)"}
    </a>
  );
}
