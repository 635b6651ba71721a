// Account actions that an Ethereum wallet signs, as the EIP-712 envelopes of protocol/spec/eip712.md.
// They always name this network, so no other venue accepts them.

import { secp256k1 } from "@noble/curves/secp256k1.js";
import { keccak_256 } from "@noble/hashes/sha3.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { type Action, MAX_DESTINATION_BYTES, payment } from "./action.js";
import { HalyardError } from "./errors.js";
import type { Genesis } from "./genesis.js";
import type { Envelope } from "./signer.js";
import { type Address, addressBytes, addressOf, formatMicros, parseAddress, type Time } from "./unit.js";
import { USUAL_CLOSING_COST } from "./vaults.js";
import { Writer } from "./wire.js";

/** An EIP-1193 provider, such as a browser's `window.ethereum`. */
export interface Wallet {
  request(call: { method: string; params?: unknown[] }): Promise<unknown>;
}

export type WalletAction =
  | Extract<Action, { kind: "withdraw" | "transfer" | "vault_deposit" | "vault_withdraw" | "approve_builder" }>
  /** Lets a key trade for the account, in place of any other key of that name. Without `until` it never expires. */
  | { kind: "approve_key"; key: Address; name: string; until?: Time }
  | { kind: "remove_key"; name: string };

const FORM = 3;
const ZERO_ADDRESS = `0x${"00".repeat(20)}`;
const IDS_PER_NONCE = 1000;
/** A request of one action takes one of the first 700 IDs of its millisecond. */
const OFFSETS = 700;
const SALT_BYTES = 8;
const MAX_LIFETIME: Time = 28 * 24 * 3_600_000_000;

/** One member of an EIP-712 struct. */
type Member =
  { name: string; type: "string" | "address"; value: string } | { name: string; type: `uint${number}`; value: number };

interface Struct {
  name: string;
  members: Member[];
}

/** An action as the wallet shows it, as the envelope carries it, and as the ledger takes it. */
interface Request {
  struct: Struct;
  /** The number by which the envelope names the struct. */
  type: number;
  /** The members that the envelope carries, in its order. */
  carried: Member[];
  action: Action;
}

function requestFor(action: WalletAction, network: string, nonce: number): Request {
  const chain: Member = { name: "hyperliquidChain", type: "string", value: network };
  if (action.kind === "withdraw" || action.kind === "transfer") {
    const isTransfer = action.kind === "transfer";
    const members: Member[] = [
      chain,
      { name: "destination", type: "string", value: isTransfer ? parseAddress(action.to) : action.destination },
      { name: "amount", type: "string", value: formatMicros(payment(action.amount)) },
      { name: "time", type: "uint64", value: nonce },
    ];
    const name = `HyperliquidTransaction:${isTransfer ? "UsdSend" : "Withdraw"}`;
    return { struct: { name, members }, type: isTransfer ? 8 : 9, carried: members.slice(1, 3), action };
  }
  if (action.kind === "vault_deposit" || action.kind === "vault_withdraw") {
    const isDeposit = action.kind === "vault_deposit";
    if (!isDeposit && (action.closingCost ?? USUAL_CLOSING_COST) !== USUAL_CLOSING_COST)
      throw new HalyardError("bad_request", "a wallet's withdrawal has the usual closing cost");
    const carried: Member[] = [
      { name: "vault", type: "string", value: parseAddress(action.vault) },
      { name: "amount", type: "string", value: formatMicros(payment(action.amount)) },
    ];
    const members: Member[] = [chain, ...carried, { name: "time", type: "uint64", value: nonce }];
    const name = `HyperliquidTransaction:${isDeposit ? "VaultDeposit" : "VaultWithdraw"}`;
    return { struct: { name, members }, type: isDeposit ? 25 : 26, carried, action };
  }
  if (action.kind === "approve_builder") {
    if (action.key)
      throw new HalyardError("bad_request", "a wallet approves a builder for the orders that name it, and for no key");
    const rate: Member = { name: "maxFeeRate", type: "string", value: `${formatMicros(BigInt(action.rate) * 100n)}%` };
    const builder: Member = { name: "builder", type: "address", value: parseAddress(action.builder) };
    const members: Member[] = [chain, rate, builder, { name: "nonce", type: "uint64", value: nonce }];
    return { struct: { name: "HyperliquidTransaction:ApproveBuilderFee", members }, type: 21, carried: [builder, rate], action };
  }

  const key = action.kind === "approve_key" ? parseAddress(action.key) : ZERO_ADDRESS;
  const until = action.kind === "approve_key" ? action.until : undefined;
  const agentName = until === undefined ? action.name : `${action.name} valid_until ${Math.floor(until / 1000)}`;
  const members: Member[] = [
    chain,
    { name: "agentAddress", type: "address", value: key },
    { name: "agentName", type: "string", value: agentName },
    { name: "nonce", type: "uint64", value: nonce },
  ];
  // To approve the zero address is a revocation, which works even if another action has used its ID.
  const revokes = key === ZERO_ADDRESS;
  return {
    struct: { name: "HyperliquidTransaction:ApproveAgent", members },
    type: 10,
    carried: members.slice(1, 3),
    action: revokes ? { kind: "revoke_key", key } : { kind: "grant_key", key, until: until ?? Number.MAX_SAFE_INTEGER },
  };
}

const domainOn = (chainId: number): Struct => ({
  name: "EIP712Domain",
  members: [
    { name: "name", type: "string", value: "HyperliquidSignTransaction" },
    { name: "version", type: "string", value: "1" },
    { name: "chainId", type: "uint256", value: chainId },
    { name: "verifyingContract", type: "address", value: ZERO_ADDRESS },
  ],
});

/** The argument of `eth_signTypedData_v4`. */
function typedData(domain: Struct, message: Struct): string {
  const types = ({ members }: Struct) => members.map(({ name, type }) => ({ name, type }));
  const values = ({ members }: Struct) => Object.fromEntries(members.map(({ name, value }) => [name, value]));
  return JSON.stringify({
    types: { [domain.name]: types(domain), [message.name]: types(message) },
    primaryType: message.name,
    domain: values(domain),
    message: values(message),
  });
}

function hashStruct({ name, members }: Struct): Uint8Array {
  const hashText = (text: string) => keccak_256(utf8ToBytes(text));
  const signature = `${name}(${members.map((member) => `${member.type} ${member.name}`).join(",")})`;
  const words = members.map(({ type, value }) =>
    type === "string" ? hashText(value) : hexToBytes(BigInt(value).toString(16).padStart(64, "0")),
  );
  return keccak_256(concatBytes(hashText(signature), ...words));
}

/** Checks a wallet's answer, and gives it as an envelope has it: r, s, and a recovery bit of 0 or 1. */
function readSignature(answer: unknown, digest: Uint8Array, account: Address): Uint8Array {
  try {
    const bytes = hexToBytes(String(answer).slice(2));
    const recovery = bytes[64]! % 27; // most wallets add 27, and some do not
    const signature = secp256k1.Signature.fromBytes(bytes.subarray(0, 64)).addRecoveryBit(recovery);
    const publicKey = signature.recoverPublicKey(digest).toBytes(false).subarray(1);
    if (addressOf(keccak_256(publicKey).subarray(12)) !== account) throw new Error("another key signed");
    return concatBytes(bytes.subarray(0, 64), Uint8Array.of(recovery));
  } catch (cause) {
    const detail = `the wallet did not sign with the key of ${account}, and a smart-contract wallet has no such key`;
    throw new HalyardError("bad_signature", detail, { cause });
  }
}

/**
 * Asks the wallet to sign an action of its own account. It rejects as the wallet does if its owner declines.
 *
 * A wallet signs equal messages alike, so only a salt keeps two programs' equal payments of one millisecond from being one
 * envelope. A network takes it from protocol 3, and on nothing but a payment.
 */
export async function signWithWallet(
  genesis: Genesis,
  wallet: Wallet,
  account: Address,
  walletAction: WalletAction,
  nonce: number, // in milliseconds
  isSalted = false,
): Promise<Envelope> {
  const salt = isSalted ? `#${bytesToHex(randomBytes(SALT_BYTES))}` : "";
  const network = `Halyard:${genesis.chainId}${salt}`;
  const { struct, type, carried, action } = requestFor(walletAction, network, nonce);
  const fields = new Writer();
  for (const member of carried) {
    if (member.type === "address") fields.address(member.value);
    else fields.text(String(member.value), MAX_DESTINATION_BYTES);
  }

  // A wallet signs only for the chain that it is on. Halyard accepts any, since the message names the network.
  const chainId = Number(await wallet.request({ method: "eth_chainId" }));
  const domain = domainOn(chainId);
  const answer = await wallet.request({ method: "eth_signTypedData_v4", params: [account, typedData(domain, struct)] });
  const digest = keccak_256(concatBytes(Uint8Array.of(0x19, 0x01), hashStruct(domain), hashStruct(struct)));
  const signature = readSignature(answer, digest, account);

  const firstWord = (bytes: Uint8Array) => new DataView(bytes.buffer, bytes.byteOffset).getUint32(0);
  const offset = ((firstWord(digest) ^ firstWord(addressBytes(account))) >>> 0) % OFFSETS;
  const { maxLifetime, blockInterval, nonceAhead } = genesis.rules;
  const lifetime = Math.min(Math.max(maxLifetime * blockInterval - nonceAhead, 0), MAX_LIFETIME);

  const w = new Writer().uint(FORM).address(account).address(account).raw(signature).uint(offset);
  w.uint(type).text(network).uint(nonce).uint(chainId).raw(fields.finish()).uint(lifetime);
  return { account, nonce: nonce * IDS_PER_NONCE + offset, actions: [action], bytes: w.finish() };
}
