import { base64Decode, base64Encode } from "@bufbuild/protobuf/wire";
import type { Transport } from "@connectrpc/connect";
import { type AccountState, readAccount } from "./account.js";
import type { Action } from "./action.js";
import type { Block, Cursor, Fill, IndexPrice, Withdrawal } from "./block.js";
import { type Book, readBook } from "./book.js";
import { packPayment, type Payment, type SignedPayment, unpackPayment } from "./carry.js";
import { type Charters, termsUnder } from "./charter.js";
import { Conn, fetchTransport, sound } from "./conn.js";
import { badProof, Behind, HalyardError, Refusal } from "./errors.js";
import { FirstLook } from "./firstlook.js";
import { follow, type Source } from "./follow.js";
import { type Genesis, type Market, marketNamed } from "./genesis.js";
import { type HandoverHistory, type HandoverStore, OtherValidators } from "./handover.js";
import { Outlived } from "./lineage.js";
import { type BookUpdate, readBookOrders } from "./orderbook.js";
import { OwnPayees, type WithdrawalOptions } from "./ownpayee.js";
import { FillList } from "./pastfills.js";
import { checkDestination, checkPayeeOf } from "./payee.js";
import { sendChecked } from "./payments.js";
import { type Failover, Pool } from "./pool.js";
import { type Queries, queriesOf } from "./query.js";
import { outcomeSource, Sender } from "./sender.js";
import { type Envelope, type Key, Signer } from "./signer.js";
import { type OpenSocket, openWebSocket } from "./socket.js";
import { type Fills, Filter, type Outcomes, type Prices, readBlocks, readFills, readPrices } from "./stream.js";
import { type Result, type Ticket, UnknownOutcome } from "./ticket.js";
import { type Address, type ID, parseAddress, type Time, wholeNumber } from "./unit.js";
import type { Place } from "./timeline.js";
import { Verifier, type WithdrawalReceipt } from "./verifier.js";
import { checkVaultAction } from "./vaults.js";
import { signWithWallet, type Wallet, type WalletAction } from "./wallet.js";
import { sleep } from "./wait.js";

const DEFAULT_PATIENCE_MS = 2000;
const DEFAULT_LIFETIME_MS = 3_600_000;
const DEFAULT_STALE_AFTER_MS = 5000;
const DEFAULT_QUIET_MS = 1000;
/**
 * The height that a client knows may be as old as its quiet time, which shortens an order's life by as much. That is
 * accepted only for a life of at least so many times that.
 */
const BRIEF_LIFE = 10;
const DEFAULT_LEVELS = 50;
/** The age, by the client's clock, beyond which an index is too old to price an order by. */
const MAX_INDEX_AGE_MS = 15_000;
/** How many empty blocks `currentIndex` goes back past. */
const MAX_EMPTY_BLOCKS = 32;

export interface Config {
  genesis: Genesis;
  /** Validators' URLs, preferred in this order: see `nearestFirst`. */
  endpoints: string[];
  /** Without one, the client can only read. */
  key?: Key;
  /** If not the key's own: a subaccount, or one that granted the key. */
  account?: Address;
  /** How long a validator may take to answer, to send the next block, or to catch up with another. 2 s by default. */
  patienceMs?: number;
  /** That of a resting or triggered order sent with no expiry. An hour by default. */
  lifetimeMs?: number;
  /** How long after `send` an order may still be offered to a validator. 5 s by default. */
  staleAfterMs?: number;
  /**
   * How long the validator may hold back blocks that do not concern the account, so as to prove them together. Those that
   * do are never held back. 1 s by default, and at most half of the patience.
   */
  quietMs?: number;
  /** Hears of each validator that fails a call or a stream. It must not throw. */
  onFailover?: (failover: Failover) => void;
  /** In place of `Date.now`, for a machine whose clock is seconds out. */
  clock?: () => number;
  /** In place of `fetch`: say, HTTP/2 from @connectrpc/connect-node. */
  transport?: (endpoint: string) => Transport;
  /** In place of `WebSocket`, for the session. */
  openSocket?: OpenSocket;
  /**
   * Keeps the changes of validators from one run to the next. A client that starts from the genesis alone believes the
   * founders until it hears of their retirement, so without this a quorum of retired keys could fool it at its start.
   */
  handovers?: HandoverStore;
  /** The `place` of an earlier client. This one then ends with `rolled_back` if a restart has given that block up meanwhile. */
  place?: Place;
}

export interface Abortable {
  signal?: AbortSignal;
}

export interface Subscription extends Abortable {
  /** The first height wanted; by default, the next block. */
  from?: number;
  /** Empty means all. */
  accounts?: Address[];
  /**
   * Makes the validator prove that it leaves nothing out. For outcomes that costs two neighbouring statements for each
   * account that has none; for fills it means downloading everyone's. A subscription to everything is always complete.
   * It is off because of that cost: for outcomes, a median of 558 bytes a block for an idle account on a devnet. It was
   * not measured at the peak. Turn it on if you act on what you do not hear, such as that an order had no fill. See
   * journal/decisions/clients/client-trust.md.
   */
  complete?: boolean;
}

/**
 * Acts for one account, through whichever validator serves it well. It connects when first used.
 *
 * Its streams give every height once, in order, whatever becomes of any validator. They end when their signal does or
 * the loop is left, and throw only `closed`, `fork`, `rolled_back`, or `not_kept` if the validators have pruned the next block.
 */
export class Client {
  readonly genesis: Genesis;
  /** Whose actions it signs; undefined if it has no key. */
  readonly account?: Address;
  readonly query: Queries;
  readonly #pool: Pool;
  readonly #firstLook: FirstLook;
  readonly #verifier: Verifier;
  readonly #sender?: Sender;
  readonly #ownPayees?: OwnPayees;
  #terms: Genesis;
  #chartersHeight = 0;
  #sawProtocol3 = false;

  constructor(config: Config) {
    const {
      genesis,
      endpoints,
      key,
      transport = fetchTransport,
      patienceMs = DEFAULT_PATIENCE_MS,
      lifetimeMs = DEFAULT_LIFETIME_MS,
      staleAfterMs = DEFAULT_STALE_AFTER_MS,
      quietMs = DEFAULT_QUIET_MS,
      openSocket = openWebSocket,
      clock = Date.now,
      onFailover,
    } = config;
    if (endpoints.length === 0) throw new HalyardError("bad_request", "a client needs at least one endpoint");
    const verifier = new Verifier(genesis.founding ?? genesis, config.handovers);
    verifier.timelines.place = config.place;
    this.#verifier = verifier;
    const conns = endpoints.map((endpoint) => new Conn(endpoint, transport(endpoint), verifier));
    this.genesis = genesis.founding ?? genesis;
    this.#terms = genesis;
    this.#pool = new Pool(conns, { patienceMs, clock, onFailover, handovers: verifier.handovers });
    this.#firstLook = new FirstLook(this.#pool, genesis.chainId);
    for (const conn of conns) conn.beforeCheck = (signedHeader) => this.#firstLook.before(signedHeader);
    this.query = queriesOf(this.#pool);
    if (key) {
      const signer = new Signer(genesis.chainId, key, config.account, genesis.rules.nonceAhead);
      this.account = signer.account;
      this.#ownPayees = new OwnPayees(this.query, signer.account);
      this.#sender = new Sender(this.#pool, signer, {
        rules: genesis.rules,
        lifetimeMs,
        staleAfterMs,
        quietMs: Math.min(quietMs, patienceMs / 2, lifetimeMs / BRIEF_LIFE),
        openSocket,
      });
    }
  }

  /** Ends the client's calls, streams and tickets. Its orders stay on the book. */
  close(): void {
    this.#pool.end(new HalyardError("closed", "the client was closed"));
  }

  /** The highest block that has been proved of the latest timeline. Save it with anything that you keep of the chain. */
  get place(): Place | undefined {
    return this.#verifier.timelines.place;
  }

  /** Whether so many of a height's validators have retired since, that their keys could sign another block for it. */
  isOutlived(height: number): boolean {
    return this.#verifier.handovers.isOutlived(height);
  }

  /** The validator that will be asked first. */
  get endpoint(): string {
    return this.#pool.preferred.endpoint;
  }

  /** The greatest height that this client has proved, or 0. */
  get provedHeight(): number {
    return this.#pool.height;
  }

  /** The genesis as decrees had amended it at the last `updateTerms`. */
  get terms(): Genesis {
    return this.#terms;
  }

  /** Finds a market among the `terms`, or throws `unknown_market`. */
  market(name: string): Market {
    return marketNamed(this.#terms, name);
  }

  /** Fetches and checks every charter, with any that is pending. They are never older than the last that it gave. */
  charters(options: Abortable = {}): Promise<Charters> {
    return this.#fetchCharters(options, false);
  }

  #fetchCharters({ signal }: Abortable, unconfirmed: boolean): Promise<Charters> {
    const known = this.#chartersHeight;
    return this.#pool.askAboutNow(async (conn, signal, proved) => {
      const { height, ...charters } = await conn.charters(signal, true, unconfirmed);
      if (height < proved) throw new Behind(height, proved);
      if (charters.asOf.height < known) throw new Behind(charters.asOf.height, known);
      // The ledger's height is only the node's word, but a handover proves that some charter seated its validators.
      const handedOver = this.#verifier.handovers.height;
      if (Math.max(charters.asOf.height, charters.all.at(-1)!.height) <= handedOver)
        throw new Behind(charters.asOf.height, handedOver);
      this.#chartersHeight = Math.max(this.#chartersHeight, charters.asOf.height);
      return charters;
    }, signal);
  }

  /**
   * Learns by proof the markets that decrees have listed, changed or settled, and gives the new `terms`. A listing is
   * known about a minute before it begins, so a program that calls this twice a minute meets no market that it lacks.
   * If no node can confirm that it is up to date, as in a halt, it takes the last charters that one has.
   */
  async updateTerms(options: Abortable = {}): Promise<Genesis> {
    const charters = await this.charters(options).catch((error: unknown) => {
      if (error instanceof Refusal && error.code === "catching_up") return this.#fetchCharters(options, true);
      throw error;
    });
    if (charters.asOf.height === this.#chartersHeight) this.#terms = termsUnder(this.#terms, charters);
    return this.#terms;
  }

  /**
   * Signs actions, up to 128 under each signature, sets them on their way, and gives a ticket for each. A cancel is sent
   * until it has an outcome or its order has ended. An order waits while validators are busy, and is not sent once it is stale.
   * If this rejects, nothing was sent.
   *
   * A withdrawal to an address waits for `checkWithdrawal`, and so do the call's other payments. Orders and cancels leave
   * at once. If the check fails after something has left, the payments' tickets have the ID 0 and reject with its error.
   */
  async send<Actions extends Action[]>(...actions: Actions): Promise<{ [I in keyof Actions]: Ticket }> {
    return (await sendChecked(this.#acting(), this.#ownPayees!, actions)) as { [I in keyof Actions]: Ticket };
  }

  /**
   * Has the account's Ethereum wallet sign an action that a trading key may not, and sends it. The action's ID is the time
   * of this call, so the wallet's owner has the genesis's `nonce_behind_us` in which to confirm it.
   */
  async sendWithWallet(wallet: Wallet, action: WalletAction): Promise<Ticket> {
    return this.#acting().sendSigned(await this.#signWithWallet(wallet, action));
  }

  /**
   * Signs a payment with the client's key, or with the account's wallet, and sends nothing. Save the result and then `carry`
   * it: a program that is stopped at any moment can then learn how the payment ended, and need never sign it twice.
   */
  async signPayment(payment: Payment, wallet?: Wallet): Promise<SignedPayment> {
    const sender = this.#acting();
    const { height } = await this.lastBlock();
    if (wallet) {
      if (payment.kind === "move_margin") throw new HalyardError("bad_request", "margin is moved with the client's key");
      return packPayment(await this.#signWithWallet(wallet, payment), payment, height);
    }
    if (payment.kind === "withdraw") await this.checkWithdrawal(payment.destination);
    return packPayment(sender.sign(payment), payment, height);
  }

  /**
   * Sends a signed payment, and follows it from the block after its signing. Any client of the account may do that, at any
   * time and any number of times. Once validators no longer keep those blocks' outcomes, the ticket ends with `no_outcome`.
   */
  carry(signed: SignedPayment): Ticket {
    if (signed.account !== this.account) throw new HalyardError("bad_request", "the payment is another account's");
    return this.#acting().carry(unpackPayment(signed), signed.after);
  }

  async #signWithWallet(wallet: Wallet, action: WalletAction): Promise<Envelope> {
    const sender = this.#acting();
    checkPayeeOf(action);
    checkVaultAction(action);
    if (action.kind === "withdraw") await this.checkWithdrawal(action.destination, { ownerIsWallet: true });
    const isSalted = "amount" in action && (await this.#hasProtocol3());
    const nonce = sender.reserveMillisecond();
    const envelope = await signWithWallet(this.genesis, wallet, this.account!, action, nonce, isSalted);
    sender.checkFresh(envelope);
    return envelope;
  }

  /** It takes "no" only from a recent block, since a liar could prove the charters of an old one. */
  async #hasProtocol3(): Promise<boolean> {
    if (this.#sawProtocol3) return true;
    await this.#pool.askAboutNow(async (conn, signal) => {
      const { all, asOf } = await conn.charters(signal);
      this.#sawProtocol3 ||= all.some(({ height, changes }) => (changes.protocol ?? 0) >= 3 && height <= asOf.height);
      const isOld = asOf.time < this.#pool.now() - this.genesis.rules.nonceBehind;
      if (!this.#sawProtocol3 && isOld) throw new Behind(asOf.height, asOf.height + 1);
    });
    return this.#sawProtocol3;
  }

  /**
   * Is `checkDestination`, and also refuses an address that belongs to the account's owner inside the exchange: the owner's
   * own, a subaccount's, or that of a trading key of either. Each withdrawal is checked so before it is signed.
   */
  async checkWithdrawal(destination: string, options: WithdrawalOptions = {}): Promise<void> {
    checkDestination(destination);
    await this.#ownPayees?.check(destination, options);
  }

  /**
   * Sends one action and gives its `first`: for an order, that its block left it open or ended it. A refusal is a Result, and is
   * proved. It rejects with an UnknownOutcome, unless nothing was sent.
   */
  async do(action: Action): Promise<Result> {
    const [ticket] = await this.send(action);
    try {
      return await Promise.race([ticket.first, ticket.receipt.then(() => ticket.first)]);
    } catch (cause) {
      throw new UnknownOutcome(ticket, cause);
    }
  }

  /**
   * Renews the switch for quotes three times in each timeout, which must be a second or more. So the quotes are cancelled
   * within the timeout of when this program, or its way to every validator, fails. It resolves when the signal ends, rejects
   * if the client ends or a block refuses a renewal, and leaves the switch set.
   */
  async keepQuotesAlive(timeoutMs: number, { signal = new AbortController().signal }: Abortable = {}): Promise<void> {
    if (!(timeoutMs >= 1000)) throw new HalyardError("bad_request", "the timeout must be a second or more");
    const sender = this.#acting();
    let refused = "";
    while (!signal.aborted) {
      if (refused) throw new HalyardError(refused, "a block refused to set the switch for quotes");
      try {
        if (this.#pool.height === 0) await sender.track(); // for the time
        const deadline = this.#pool.now() + Math.round(timeoutMs * 1000);
        const [ticket] = await sender.send([{ kind: "cancel_quotes_after", deadline }]);
        ticket!.first.then(
          ({ reason, inferred }) => (refused ||= inferred || reason === "replaced" ? "" : reason),
          () => {}, // The next renewal makes up for one that is in doubt.
        );
      } catch (error) {
        if (!(error instanceof HalyardError) || error.code !== "unreachable") throw error;
      }
      await sleep(timeoutMs / 3, signal);
    }
  }

  /**
   * The height at which an order signed now has lived so long, if blocks come as fast as genesis allows. Slower blocks
   * make it live longer: for a deadline by the clock, use `cancel_after`.
   */
  async expiry(lifetimeMs: number): Promise<number> {
    const longest = (this.genesis.rules.maxLifetime * this.genesis.rules.blockInterval) / 1000;
    if (!(lifetimeMs > 0 && lifetimeMs <= longest))
      throw new HalyardError("expiry_too_far", `a lifetime must be above zero and at most ${longest} ms`);
    await this.#acting().track();
    if (lifetimeMs < BRIEF_LIFE * this.#acting().options.quietMs) await this.head();
    return this.#acting().expiry(lifetimeMs);
  }

  /**
   * Hears every new block with the account's outcomes, complete, until the function returned is called. They come over
   * the session that carries its orders, so this takes no connection of its own. Prefer it to `outcomes`. After an absence
   * that outlasts the validators' blocks, one that is marked `lost` stands for those before it too.
   */
  onOutcomes(listener: (block: Outcomes) => void): () => void {
    return this.#acting().onOutcomes(listener);
  }

  /**
   * Is to the account's fills what `onOutcomes` is to its outcomes, except that a validator can leave fills out. Blocks
   * whose outcomes are marked `lost` may be passed over; `pastFills` has their fills.
   */
  onFills(listener: (block: Fills) => void): () => void {
    return this.#acting().onFills(listener);
  }

  blocks({ from, signal }: Pick<Subscription, "from" | "signal"> = {}): AsyncGenerator<Block> {
    return follow(this.#pool, { read: readBlocks }, from, signal);
  }

  /** Each fill is proved. Given both accounts and markets, a fill must match both. */
  fills({ from, accounts, markets, complete, signal }: Subscription & { markets?: string[] } = {}): AsyncGenerator<Fills> {
    const filter = new Filter(
      accounts,
      markets?.map((name) => this.market(name)),
      complete,
    );
    return follow(this.#pool, { read: (conn, from, signal) => readFills(conn, from, filter, signal) }, from, signal);
  }

  /** Each outcome is proved. Validators keep them for a limited time, so a block may come marked `lost`. */
  outcomes({ from, accounts, complete, signal }: Subscription = {}): AsyncGenerator<Outcomes> {
    return follow(this.#pool, outcomeSource(new Filter(accounts, [], complete)), from, signal);
  }

  /** One validator's word on a market's best levels, now and after each block. After a failover it starts afresh. */
  book(name: string, { levels = DEFAULT_LEVELS, signal }: Abortable & { levels?: number } = {}): AsyncGenerator<Book> {
    const market = this.market(name);
    const source: Source<Book> = {
      read: (conn, next, signal) => readBook(conn, market, levels, next - 1, signal),
      unproved: true,
    };
    return follow(this.#pool, source, 0, signal);
  }

  /**
   * One validator's word on a market's orders: a snapshot, and then the changes of every block. After a failover there is a
   * new snapshot, so an `OrderBook` that is given every update never has a gap.
   */
  bookOrders(name: string, { signal }: Abortable = {}): AsyncGenerator<BookUpdate> {
    const market = this.market(name);
    const source: Source<BookUpdate> = {
      read: (conn, next, signal) => readBookOrders(conn, market, next - 1, signal),
      unproved: true,
    };
    return follow(this.#pool, source, 0, signal);
  }

  /** Every block with its index prices, which are proved. */
  prices({ from, signal }: Pick<Subscription, "from" | "signal"> = {}): AsyncGenerator<Prices> {
    return follow(this.#pool, { read: readPrices }, from, signal);
  }

  /**
   * One validator's word on an account's margin, positions and rate, now and after each block. A slow reader may miss some.
   * It throws `unknown_account` if two validators say so.
   */
  watchAccount(account: Address, { signal }: Abortable = {}): AsyncGenerator<AccountState> {
    const address = parseAddress(account);
    const source: Source<AccountState> = {
      read: (conn, next, signal) => readAccount(conn, address, next - 1, signal),
      unproved: true,
      mayBeRefused: true,
      staysWithPreferred: true, // The rate that matters is at the validator which takes the orders.
    };
    return follow(this.#pool, source, 0, signal);
  }

  /**
   * This machine's time, or a later one if the blocks that have been proved show that its clock is slow. IDs come from it.
   * Count the deadline of a switch from it too, once the client has connected.
   */
  now(): Time {
    return this.#pool.now();
  }

  /** The newest block that can be found. */
  head({ signal }: Abortable = {}): Promise<Block> {
    return this.#pool.head(signal);
  }

  /** As `head`, but it also answers while the chain is halted, when no validator can confirm that its block is the newest. */
  lastBlock({ signal }: Abortable = {}): Promise<Block> {
    return this.#pool.lastBlock(signal);
  }

  /** Fetches and checks the block at a height. */
  async block(height: number, { signal }: Abortable = {}): Promise<Block> {
    height = wholeNumber(height, "a height");
    return this.#pool.ask((conn, signal) => conn.block(height, signal), signal);
  }

  /** Fetches and checks one fill, such as one that a validator's history names. */
  async fill({ height, sequence }: Cursor, { signal }: Abortable = {}): Promise<Fill> {
    const at = { height: wholeNumber(height, "a height"), sequence: wholeNumber(sequence, "a sequence") };
    return this.#pool.ask((conn, signal) => conn.fill(at, signal), signal);
  }

  /**
   * The fills between two heights, inclusive. It rejects unless validators have read the whole range. Each fill is proved.
   * If accounts or markets are named, a liar can leave some out: to name none, and choose here, is the remedy.
   */
  async pastFills(range: Abortable & { from: number; to: number; accounts?: Address[]; markets?: string[] }): Promise<Fill[]> {
    const filter = new Filter(
      range.accounts,
      range.markets?.map((name) => this.market(name)),
    );
    const from = wholeNumber(Math.max(Number(range.from), 1), "a height");
    const to = wholeNumber(range.to, "a height");
    if (filter.complete) return this.#allFills(from, to, range.signal);
    return new FillList(this.#pool, from, to, filter).read(range.signal);
  }

  /** Reads every block of a range, since a list passes over blocks with no proof that they have no fills. */
  async #allFills(from: number, to: number, signal?: AbortSignal): Promise<Fill[]> {
    if (to < from) return [];
    await this.block(to, { signal }); // A stream would wait for a block that no validator has.
    const batches: Fill[][] = [];
    for await (const { height, fills } of this.fills({ from, signal })) {
      batches.push(fills);
      if (height === to) return batches.flat();
    }
    throw signal?.reason ?? new HalyardError("closed", "the client was closed");
  }

  /**
   * Every market's index price as of the newest block that has one, with proof. Take the reference of a market order from
   * here: `query.getMarkets` is one validator's word, and would let it choose the limit.
   */
  async currentIndex({ signal }: Abortable = {}): Promise<IndexPrice[]> {
    let block = await this.head({ signal });
    for (let empties = 0; !block.header && block.height > 1 && empties < MAX_EMPTY_BLOCKS; empties++)
      block = await this.block(block.height - 1, { signal });
    if (!block.header || this.#pool.now() - block.time > 1000 * MAX_INDEX_AGE_MS)
      throw new HalyardError("stale_prices", `no block of the last ${MAX_INDEX_AGE_MS / 1000} s proves an index price`);
    return this.#pool.ask((conn, signal) => conn.index(block.height, signal), signal);
  }

  /** Fetches and checks the receipt of an account's `withdraw` action. */
  withdrawalReceipt(
    account: Address,
    id: ID,
    { signal }: Abortable = {},
  ): Promise<{ receipt: WithdrawalReceipt; withdrawal: Withdrawal }> {
    const owner = parseAddress(account);
    return this.#pool.ask(async (conn, signal) => {
      const { block, leaf } = await sound(conn.api.getWithdrawal({ account, id: BigInt(id) }, { signal }), signal);
      if (!block?.proof || !leaf) throw badProof("the withdrawal came with no proof");
      const { height } = await conn.verify(block, 0);
      const proof = {
        signed_header: base64Encode(block.proof.signedHeader),
        header: base64Encode(block.proof.header),
        certificate_hash: base64Encode(block.proof.certificateHash),
        index: leaf.index,
        item: base64Encode(leaf.item),
        path: base64Encode(leaf.path),
      };
      const checkWith = async (source: HandoverHistory) => {
        const handovers = source.before(height);
        const receipt = { ...proof, ...(handovers.length > 0 && { handovers }) };
        // A fresh memory, since this copy of the commit must convince others too.
        return { receipt, withdrawal: await new Verifier(this.genesis).withdrawal(receipt) };
      };
      const { receipt, withdrawal } = await checkWith(this.#verifier.handovers).catch(async (error) => {
        if (!(error instanceof OtherValidators)) throw error;
        const listed = new Verifier(this.genesis).handovers;
        await conn.explain(error, listed);
        return checkWith(listed);
      });
      if (withdrawal.account !== owner || withdrawal.id !== Number(id))
        throw badProof("the receipt is that of another withdrawal");
      return { receipt, withdrawal };
    }, signal);
  }

  /**
   * Checks a receipt of any age. It needs the nodes only if the receipt's height `isOutlived`, or if its handovers do not
   * lead from those that the client holds to its signers. A new client also asks them whether it was given up.
   */
  async verifyReceipt(receipt: WithdrawalReceipt, { signal }: Abortable = {}): Promise<Withdrawal> {
    const decoded = Promise.resolve().then(() => base64Decode(receipt.signed_header));
    await this.#firstLook.before(await decoded.catch(() => undefined)); // The check says what is malformed.
    const checked = this.#verifier.withdrawal(receipt).catch(async (error) => {
      if (!(error instanceof OtherValidators)) throw error;
      await this.#pool.ask((conn) => conn.explain(error), signal).catch(() => {}); // The verdict stands if no node can change it.
      return this.#verifier.withdrawal(receipt);
    });
    return checked.catch(async (error) => {
      if (!(error instanceof Outlived)) throw error;
      await this.#pool.ask((conn, signal) => conn.traceFor(error, signal), signal, "unbounded");
      return this.#verifier.withdrawal(receipt);
    });
  }

  #acting(): Sender {
    if (!this.#sender) throw new HalyardError("bad_request", "this client has no key");
    return this.#sender;
  }
}
