import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { createRouterTransport } from "@connectrpc/connect";
import { Conn } from "../src/conn.js";
import { api, HalyardError, parseGenesis, provedFill, provedStatement, Verifier } from "../src/index.js";
import { Filter, readFills, readOutcomes } from "../src/stream.js";
import { vectors, withoutWebCrypto } from "./support.js";

const { networks, cases } = vectors("verdicts");

const bytes = (base64?: string) => new Uint8Array(Buffer.from(base64 ?? "", "base64"));
const proofOf = (p: any) => ({
  signedHeader: bytes(p.signed_header),
  header: bytes(p.header),
  certificateHash: bytes(p.certificate_hash),
});
const leafOf = (l: any) => ({ index: l.index ?? 0, item: bytes(l.item), path: bytes(l.path) });

/** Serves a case's pages to a new client, and says what it made of them. */
async function run(c: any): Promise<{ blocks: number[][]; verdict: string }> {
  async function* replay() {
    for (const { proof, leaves, next } of c.pages) {
      yield { block: { proof: proof && proofOf(proof) }, leaves: leaves?.map(leafOf), next: { height: BigInt(next) } };
    }
  }
  const verifier = new Verifier(parseGenesis(networks[c.network].genesis));
  if (c.seen) await verifier.block(proofOf(c.seen));
  const transport = createRouterTransport((router) =>
    router.service(api.Exchange, { streamFills: replay, streamOutcomes: replay }),
  );
  const read = c.stream === "fills" ? readFills : readOutcomes;
  const blocks: number[][] = [];
  try {
    for await (const b of read(
      new Conn("", transport, verifier),
      c.from,
      new Filter(c.accounts, [], c.complete),
      new AbortController().signal,
    )) {
      blocks.push(("fills" in b ? b.fills : b.outcomes).map((item) => item.sequence));
    }
    return { blocks, verdict: "end" };
  } catch (error) {
    assert.ok(error instanceof HalyardError, String(error));
    return { blocks, verdict: error.code };
  }
}

describe("the published verdicts, with WebCrypto and without", () => {
  for (const c of cases) {
    test(c.name, async () => {
      const expected = { blocks: c.blocks ?? [], verdict: c.verdict };
      assert.deepEqual(await run(c), expected);
      assert.deepEqual(await withoutWebCrypto(() => run(c)), expected);
    });
  }
});

test("a genesis has the hash that validators give it", () => {
  for (const { genesis, hash } of Object.values<any>(networks)) assert.equal(parseGenesis(genesis).hash, hash);
  assert.notEqual(parseGenesis(networks.four.genesis.replace('"test"', '"te st"')).hash, networks.four.hash);
  const twice = JSON.parse(networks.four.genesis);
  twice.validators[1] = twice.validators[0];
  for (const text of ["", "{}", JSON.stringify(twice)]) assert.throws(() => parseGenesis(text), { code: "bad_genesis" });
});

const recorded = vectors("proofs");
const recordedVerifier = (time = 0) =>
  new Verifier({
    time,
    chainId: recorded.chain_id,
    validators: recorded.validators.map((v: any) => ({ ...v, power: BigInt(v.power) })),
  });
const [fill, statement, withdrawal] = recorded.proofs;

test("a real network's fill, statement and withdrawal are proved", async () => {
  const verifier = recordedVerifier();
  assert.deepEqual(provedFill(await verifier.block(proofOf(fill.proof)), leafOf(fill.proof)), {
    ...{ height: 62, sequence: 2, kind: "trade", market: 0, takerSide: "buy", price: 64946n, size: 1546n },
    maker: { account: fill.decoded.Maker.Account, order: fill.decoded.Maker.Order, fee: 100407n },
    taker: { account: fill.decoded.Taker.Account, order: fill.decoded.Taker.Order, fee: 351423n },
  });
  const { Account: account, Outcomes } = statement.decoded;
  assert.deepEqual(provedStatement(await verifier.block(proofOf(statement.proof)), leafOf(statement.proof)).outcomes, [
    {
      height: 62,
      sequence: 0,
      account,
      id: Outcomes[0].ID,
      status: "dropped",
      reason: "no_liquidity",
      filled: 1546n,
      clientId: "",
      envelope: "",
    },
  ]);
  assert.deepEqual(await verifier.withdrawal(withdrawal.proof), {
    ...{ height: 91, sequence: 0, number: 1, account, id: withdrawal.decoded.ID },
    ...{ amount: 50_000_000n, destination: "my bank" },
  });
  const foundedAgain = recordedVerifier(Date.UTC(2200, 0) * 1000);
  await assert.rejects(foundedAgain.withdrawal(withdrawal.proof), { code: "bad_proof" });
  await assert.rejects(verifier.withdrawal(fill.proof), { code: "bad_proof" });
  await assert.rejects(verifier.withdrawal({ ...withdrawal.proof, index: 0.5 }), { code: "bad_proof" });
});

test("whichever byte of a receipt is changed, it proves the same withdrawal or nothing", async () => {
  const verifier = recordedVerifier();
  const real = await verifier.withdrawal(withdrawal.proof);
  for (const field of ["signed_header", "header", "certificate_hash", "item"]) {
    for (const i of bytes(withdrawal.proof[field]).keys()) {
      const changed = Buffer.from(withdrawal.proof[field], "base64");
      changed[i]! ^= 1 << (i % 8);
      await recordedVerifier()
        .withdrawal({ ...withdrawal.proof, [field]: changed.toString("base64") })
        .then(
          (proved) => assert.deepEqual([field, proved], ["signed_header", real]), // a vote beyond the quorum is not read
          (error) => assert.equal(error.code, "bad_proof"),
        );
    }
  }
});

test("streams that bring one commit at once check it once, and a forged copy spoils nothing", async (t) => {
  const verify = t.mock.method(crypto.subtle, "verify");
  const [verifier, proof] = [recordedVerifier(), proofOf(fill.proof)];
  await Promise.all([1, 2, 3].map(() => verifier.block(proof)));
  assert.equal(verify.mock.callCount(), 3);

  const [other, forged] = [recordedVerifier(), proofOf(fill.proof)];
  forged.signedHeader[forged.signedHeader.length - 1]! ^= 1; // in the last vote's signature, which the quorum needs
  const results = await Promise.allSettled([other.block(forged), other.block(proof)]);
  assert.deepEqual(
    results.map((r) => r.status),
    ["rejected", "fulfilled"],
  );
});

test("other work runs while sixty validators' commit is checked without WebCrypto", async (t) => {
  // Each reading of this clock is 3 ms after the last, however fast the machine is.
  let now = performance.now() + 1000;
  t.mock.method(performance, "now", () => (now += 3));
  const verifier = new Verifier(parseGenesis(networks.sixty.genesis));
  const proof = proofOf(cases.find((c: any) => c.name === "a block: 41 votes of 60").pages[0].proof);
  let turns = 0;
  let turn = setImmediate(function count() {
    turns++;
    turn = setImmediate(count);
  });
  await withoutWebCrypto(() => verifier.block(proof)).finally(() => clearImmediate(turn));
  assert.ok(turns >= 10, `the event loop turned ${turns} times`);
});
