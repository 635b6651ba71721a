import { type Address, type api, Refusal } from "@halyard-exchange/client";
import { type Answer, STEADY, usePoll } from "../data/poll";

/** Its data is null if there is no such account, or no address to ask about. */
export function useAccount(address: Address | undefined): Answer<api.GetAccountResponse | null> {
  return usePoll(
    STEADY,
    async (client, options) => {
      try {
        return address ? await client.query.getAccount({ account: address }, options) : null;
      } catch (error) {
        if (error instanceof Refusal && error.code === "unknown_account") return null;
        throw error;
      }
    },
    [address],
  );
}

export const openPositions = (account: api.GetAccountResponse | null) => account?.positions.filter((p) => p.size !== "0") ?? [];
