// An account as it changes, on one validator's word.

import type { Conn } from "./conn.js";
import { badProof, Behind } from "./errors.js";
import type { GetAccountResponse, Rate } from "./gen/halyard/v1/exchange_pb.js";

/** An account's money, margin and positions after a block, and what is left of its rate at the validator that says so. */
export interface AccountState {
  height: number;
  account: GetAccountResponse;
  rate: Rate;
}

/** Yields the account as of the height `least` or later, and again after each block. */
export async function* readAccount(
  conn: Conn,
  address: string,
  least: number,
  signal: AbortSignal,
): AsyncGenerator<AccountState> {
  for await (const { account, rate } of conn.api.streamAccount({ account: address }, { signal })) {
    if (!account || !rate) throw badProof("an update came without its account or its rate");
    const height = Number(account.height);
    if (height < least) throw new Behind(height, least);
    least = height + 1;
    yield { height, account, rate };
  }
}
