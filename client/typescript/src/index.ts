// Trade on Halyard without trusting any validator. README.md says what is proved, and what is not.

export type { AccountState } from "./account.js";
export {
  type Action,
  type Attestation,
  edit,
  freeKey,
  marketOrder,
  move,
  type Options,
  type Order,
  type Schedule,
  type TimeInForce,
} from "./action.js";
export type { Block, Cursor, Fill, Header, IndexPrice, List, Outcome, Party, Statement, Status, Withdrawal } from "./block.js";
export { splitFee } from "./block.js";
export type { Book, Level } from "./book.js";
export type { Payment, SignedPayment } from "./carry.js";
export { causeOf, type Changes, type Charter, type Charters, type Seat, seatsOf } from "./charter.js";
export { type Abortable, Client, type Config, type Subscription } from "./client.js";
export { fetchGenesis, fetchTransport } from "./conn.js";
export { HalyardError, Refusal } from "./errors.js";
export { adopt, stopsOf } from "./adopt.js";
export { bracket, type Exit, marketExit, positionExits, WHOLE_POSITION } from "./exits.js";
export * as api from "./gen/halyard/v1/exchange_pb.js";
export {
  type Genesis,
  type Margins,
  Market,
  marketNamed,
  parseGenesis,
  type Rules,
  type Tier,
  type Validator,
} from "./genesis.js";
export type { Handover, HandoverStore } from "./handover.js";
export { pages } from "./history.js";
export { nearestFirst } from "./nearest.js";
export { type BookOrder, type BookUpdate, OrderBook } from "./orderbook.js";
export { checkDestination, INSURANCE_ADDRESS, parsePayee, TREASURY_ADDRESS } from "./payee.js";
export type { Failover } from "./pool.js";
export type { Queries } from "./query.js";
export { massQuote, type QuoteLevel } from "./quotes.js";
export { MAX_SEND } from "./sender.js";
export { attest, type Envelope, Key, Signer } from "./signer.js";
export { type OpenSocket, openWebSocket, type SessionSocket } from "./socket.js";
export type { Fills, Outcomes, Prices } from "./stream.js";
export { type Result, type Ticket, UnknownOutcome } from "./ticket.js";
export { type Twap, twapOrder } from "./twap.js";
export type { Address, ID, Lots, Micros, Side, Ticks, Time } from "./unit.js";
export { formatMicros, parseAddress, parseMicros, subaccount, timeOf } from "./unit.js";
export { type VaultAction, vaultAddress, type VaultTerms } from "./vaults.js";
export { type Place, RolledBack, type TimelineStart } from "./timeline.js";
export type { BlockProof, Leaf, WithdrawalReceipt } from "./verifier.js";
export { provedFill, provedStatement, provedWithdrawal, Verifier } from "./verifier.js";
export type { Wallet, WalletAction } from "./wallet.js";
