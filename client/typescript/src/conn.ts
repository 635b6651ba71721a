import { type Client, Code, ConnectError, createClient, type Transport } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { type Block, type Cursor, type Fill, type IndexPrice } from "./block.js";
import { boundedFetch } from "./decode.js";
import { type Charters, provedCharters } from "./charter.js";
import { badProof, blamesRequest, HalyardError, messageOf, Refusal } from "./errors.js";
import {
  type Block as ClaimedBlock,
  Exchange,
  Format,
  type Handover as ClaimedHandover,
  RefusalSchema,
  type SubmitResponse,
} from "./gen/halyard/v1/exchange_pb.js";
import { type Genesis, parseGenesis } from "./genesis.js";
import { type HandoverHistory, handoverOf, OtherValidators } from "./handover.js";
import { MAX_ANCESTRY, Outlived } from "./lineage.js";
import type { Envelope } from "./signer.js";
import { type BlockProof, provedFill, provedIndex, type Verifier } from "./verifier.js";

/** How long a node may take over a page of handovers, or a page's worth of headers. */
const PAGE_TIMEOUT_MS = 5000;

/** Reaches a validator by `fetch`, in protobuf. */
export function fetchTransport(endpoint: string): Transport {
  if (!/^https?:\/\/[^/]/.test(endpoint))
    throw new HalyardError("bad_request", `endpoint "${endpoint}" is not a URL such as http://127.0.0.1:8080`);
  return createConnectTransport({ baseUrl: endpoint, useBinaryFormat: true, fetch: boundedFetch });
}

/**
 * Asks a validator for the genesis. Give the hash that someone you trust has published: the genesis names the
 * validators, so without one, the validator that you ask can go on to prove anything.
 */
export async function fetchGenesis(endpoint: string, options: { hash?: string; signal?: AbortSignal } = {}): Promise<Genesis> {
  const { json } = await createClient(Exchange, fetchTransport(endpoint)).getGenesis({}, { signal: options.signal });
  const genesis = parseGenesis(json);
  if (options.hash !== undefined && genesis.hash !== options.hash.toLowerCase()) {
    throw new HalyardError("bad_genesis", `${endpoint} serves the genesis ${genesis.hash}, not ${options.hash}`);
  }
  return genesis;
}

/** Talks to one validator. It checks proofs, but never retries, times out or fails over. */
export class Conn {
  /** The validator's whole API. Nothing that comes through it is verified. */
  readonly api: Client<typeof Exchange>;
  /** How many streams are open to it. */
  streams = 0;
  /** The greatest height that it has proved. */
  height = 0;
  /** Hears of the newest of each run of blocks that it proves, before its height rises. */
  onProved?: (block: Block) => void;
  /** Hears of the newest header of each run that is about to be checked. */
  beforeCheck?: (signedHeader: Uint8Array | undefined) => Promise<void>;
  /** Ends with its pool, if it has one. */
  life?: AbortSignal;
  /** Whether its newest receipts said that it commits blocks later than the others. */
  slow = false;
  readonly #verifier: Verifier;

  constructor(
    readonly endpoint: string,
    transport: Transport,
    verifier: Verifier,
  ) {
    this.api = createClient(Exchange, transport);
    this.#verifier = verifier;
  }

  /** Fetches and checks the block at a height, or for 0 the newest that the validator admits to. */
  async block(height: number, signal: AbortSignal): Promise<Block> {
    const request = { height: BigInt(height), format: Format.PROVED, headerOnly: true };
    const { block } = await sound(this.api.getBlock(request, { signal }), signal);
    return this.verify(block, height);
  }

  /** The validator's newest block, even if it cannot confirm that it is. It must still be voting, as it is in a halt. */
  async lastBlock(signal: AbortSignal): Promise<Block> {
    try {
      return await this.block(0, signal);
    } catch (error) {
      const reason = reasonFor(error, signal);
      if (!(reason instanceof Refusal) || reason.code !== "catching_up") throw error;
      const status = await this.api.getStatus({}, { signal });
      if (!status.voting) throw error;
      return this.block(Number(status.height), signal);
    }
  }

  /** The node's newest block, however far behind that may be. */
  async claimedBlock(signal: AbortSignal): Promise<Block> {
    const status = await this.api.getStatus({}, { signal });
    return this.block(Number(status.height), signal);
  }

  /** Checks a block that must be at the given height, unless that is 0. */
  async verify(claimed: ClaimedBlock | undefined, height: number): Promise<Block> {
    const [block] = await this.verifyRun([claimed?.proof], height);
    return block!;
  }

  /** Checks consecutive blocks, of which the first must be at the given height, unless that is 0. */
  async verifyRun(proofs: (BlockProof | undefined)[], first: number): Promise<Block[]> {
    await this.beforeCheck?.(proofs.at(-1)?.signedHeader);
    return this.checkRun(proofs, first);
  }

  /** Is `verifyRun` with no first look. */
  async checkRun(proofs: (BlockProof | undefined)[], first: number): Promise<Block[]> {
    const blocks = await this.#withHandovers(() => this.#verifier.run(proofs)).catch(async (error) => {
      if (!(error instanceof Outlived)) throw error;
      await this.traceFor(error);
      return this.#verifier.run(proofs);
    });
    this.onProved?.(blocks.at(-1)!);
    this.height = Math.max(this.height, blocks.at(-1)!.height);
    this.#verifier.handovers.noteServed(blocks.at(-1)!.height);
    const { height } = blocks[0]!;
    if (first !== 0 && height !== first) throw badProof(`block ${height} came in place of block ${first}`);
    return blocks;
  }

  /** Adopts the handovers that a session brings. They only save a call: if they are no good, `verifyRun` finds out. */
  async offer(handovers: ClaimedHandover[]): Promise<void> {
    await this.#verifier.handovers.learn(handovers.map(handoverOf)).catch(() => {});
  }

  /**
   * Learns the true hash of a past height. That can take many calls, so it keeps time itself.
   * If it fails, any node can go on from where it stopped.
   */
  async trace(height: number, signal?: AbortSignal): Promise<void> {
    let deadline = AbortSignal.timeout(PAGE_TIMEOUT_MS);
    for (let progress = 0; ;) {
      signal?.throwIfAborted();
      this.life?.throwIfAborted();
      const lineage = this.#verifier.lineageOver(height);
      const from = lineage?.nearest(height) ?? 0;
      if (from === height) return;
      const request = { height: BigInt(height), fromHeight: BigInt(from), takesVouched: true };
      const { headers, vouched } = await this.api.getAncestry(request, { signal: deadline }).catch((error) => {
        // A refusal is not passed on as one: not_kept would be taken to mean that there is no such block or withdrawal.
        throw new Outlived(height, messageOf(reasonFor(error, deadline)));
      });
      if (lineage && vouched.length > 0) {
        const charters = await this.charters(AbortSignal.timeout(PAGE_TIMEOUT_MS), false).catch((error) => {
          throw error instanceof ConnectError || error instanceof Outlived ? new Outlived(height, messageOf(error)) : error;
        });
        return this.#verifier.affirm(height, vouched, charters);
      }
      if (headers.length === 0) throw badProof(`no header came for the ancestry of block ${height}`);
      if (!lineage) {
        await this.#withHandovers(() => this.#verifier.anchor(headers[0]!, height));
        continue;
      }
      if (!lineage.hashAt(from)) continue; // Another trace has gone so far meanwhile that the hash was forgotten.
      lineage.extend(headers);
      const reached = lineage.nearest(height);
      if (reached >= from) throw badProof(`the ancestry of block ${height} does not move on from block ${from}`);
      progress += Math.min(from - reached, headers.length);
      if (progress >= MAX_ANCESTRY) [progress, deadline] = [0, AbortSignal.timeout(PAGE_TIMEOUT_MS)];
    }
  }

  /** Is `trace` for a block that needs one. If the node does not give it, the word of the handovers stands. */
  async traceFor({ height, isDisputed }: Outlived, signal?: AbortSignal): Promise<void> {
    await this.trace(height, signal).catch((error) => {
      if (!isDisputed || !(error instanceof Outlived)) throw error;
      throw badProof(`the handovers disagree with block ${height}, and its ancestry is not proved: ${messageOf(error)}`);
    });
  }

  /** Makes a check, and if that meets other validators, makes it again with this node's handovers. */
  async #withHandovers<T>(check: () => Promise<T>): Promise<T> {
    return check().catch(async (error) => {
      if (!(error instanceof OtherValidators)) throw error;
      await this.explain(error);
      return check();
    });
  }

  /** Fetches and checks the handovers that follow a history's own, which may account for a block of other validators. */
  async explain(complaint: OtherValidators, history: HandoverHistory = this.#verifier.handovers): Promise<void> {
    for (;;) {
      const from = history.height + 1;
      const signal = AbortSignal.timeout(PAGE_TIMEOUT_MS);
      const page = await this.api.listHandovers({ fromHeight: BigInt(from) }, { signal }).catch((error) => {
        // An honest node can stop or be busy between two calls. But one that lacks the call has had no handover.
        const hasNone = ConnectError.from(error).code === Code.Unimplemented || blamesRequest(reasonFor(error, signal));
        throw hasNone ? complaint : error;
      });
      await history.learn(page.handovers.map(handoverOf));
      if (page.nextHeight === 0n) return;
      // Only a proved handover moves the list on, so a liar cannot make it endless.
      if (history.height < from) throw badProof(`the list of handovers does not move on from height ${from}`);
    }
  }

  async fill({ height, sequence }: Cursor, signal: AbortSignal): Promise<Fill> {
    const { block, leaf } = await this.api.getFill({ height: BigInt(height), sequence }, { signal });
    const verified = await this.verify(block, height);
    if (verified.height !== height || leaf?.index !== sequence)
      throw badProof(`another came in place of fill ${sequence} of block ${height}`);
    return provedFill(verified, leaf);
  }

  /** Fetches and checks every market's index price at a height. An empty block has none. */
  async index(height: number, signal: AbortSignal): Promise<IndexPrice[]> {
    const { block, index } = await sound(this.api.getIndex({ height: BigInt(height) }, { signal }), signal);
    const verified = await this.verify(block, height);
    return verified.header ? provedIndex(verified, index) : [];
  }

  /** Fetches and checks the charters. The height is the validator's word on its ledger's. */
  async charters(signal: AbortSignal, mayTrace = true, unconfirmed = false): Promise<Charters & { height: number }> {
    const { block, proof, height } = await sound(this.api.getCharters({ unconfirmed }, { signal }), signal);
    const asOf = await (mayTrace ? this.verify(block, 0) : this.#withHandovers(() => this.#verifier.block(block?.proof)));
    return { all: provedCharters(asOf, proof), asOf, height: Number(height) };
  }

  /**
   * Gives, for each envelope, its refusal, or undefined if the validator says that it has received it.
   * A backup is of envelopes that another validator has been sent. This one carries them only if that one fails to.
   */
  async submit(envelopes: Envelope[], signal: AbortSignal, backup = false): Promise<(Refusal | undefined)[]> {
    return this.refusalsIn(await this.api.submit({ envelopes: envelopes.map((e) => e.bytes), backup }, { signal }), envelopes);
  }

  /** Reads the validator's answer to those envelopes. */
  refusalsIn({ receipts, slow }: SubmitResponse, envelopes: Envelope[]): (Refusal | undefined)[] {
    if (receipts.length !== envelopes.length) throw badProof(`${receipts.length} receipts for ${envelopes.length} envelopes`);
    this.slow = slow;
    return receipts.map((receipt) => (receipt.received ? undefined : new Refusal(receipt.refusal)));
  }
}

/** Why a call failed: the reason that it was cut short, or the refusal that it carries, or else error itself. */
export function reasonFor(error: unknown, signal: AbortSignal): unknown {
  if (error instanceof HalyardError) return error;
  if (signal.aborted) return signal.reason;
  const [refusal] = error instanceof ConnectError ? error.findDetails(RefusalSchema) : [];
  return refusal ? new Refusal(refusal) : error;
}

/**
 * Awaits a request that cannot be at fault. Only a liar blames one, so that counts as the validator's own failure: the client
 * leaves it, and no caller takes its code for a verdict.
 */
export function sound<T>(call: Promise<T>, signal: AbortSignal): Promise<T> {
  return call.catch((error) => {
    const reason = reasonFor(error, signal);
    throw blamesRequest(reason) ? new Error(`the validator refused a request that is sound: ${reason.message}`) : error;
  });
}
