// Runs the errands of liar_slow_test.go with the TypeScript client, and prints what a bot would conclude of each.

import { readFileSync } from "node:fs";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, Key, parseGenesis, parseMicros } from "../../../client/typescript/dist/index.js";

const { errands, genesisPath, payee, lots, timeMs, lifetimeMs } = await json(process.stdin);
const genesis = parseGenesis(readFileSync(genesisPath, "utf8"));

const ofResult = ({ status, reason, height, filled, mayHaveFilledMore = false }) => ({
  unknown: mayHaveFilledMore,
  effect: status === "done" ? 1 : Number(filled),
  text: `${status} ${reason}`,
  status,
  reason,
  height,
});
/** Any error that does not say otherwise means that nothing happened. */
const ofError = (error) => ({ unknown: error.code === "unknown_outcome", effect: 0, text: String(error) });
/** The error of a ticket is only ever about waiting. */
const ofTicket = (ticket) => ticket.final.then(ofResult, (error) => ({ unknown: true, effect: 0, text: String(error) }));

async function claimsOf(client, { kind, usd, dollars, old, deposit, attestation }) {
  const order = () => ({ kind: "place", market: 0, side: "buy", size: BigInt(lots), price: client.market("BTC").parsePrice(`${dollars}`) });
  try {
    if (kind === "quote") return [await ofTicket((await client.send(order()))[0])];
    if (kind === "replace") return [await ofTicket((await client.send({ ...order(), replaces: old }))[0])];
    const amount = parseMicros(`${usd}`);
    const attestations = [{ custodian: 0, signature: Buffer.from(attestation, "hex") }];
    const others = {
      pay: { kind: "transfer", to: payee, amount },
      withdraw: { kind: "withdraw", amount, destination: "bank" },
      deposit: { kind: "deposit", number: deposit, to: client.account, amount, attestations },
      cancel: { kind: "cancel", order: old },
      "cancel all": { kind: "cancel_all" },
    };
    return [ofResult(await client.do(others[kind] ?? { ...order(), timeInForce: "ioc" }))];
  } catch (error) {
    return error.ticket ? [ofError(error), await ofTicket(error.ticket)] : [ofError(error)];
  }
}

async function run(errand) {
  await sleep(errand.startMs);
  const client = new Client({ genesis, endpoints: errand.endpoints, key: Key.fromSeed(errand.seed), lifetimeMs });
  const timer = setTimeout(() => client.close(), timeMs);
  const claims = await claimsOf(client, errand);
  clearTimeout(timer);
  client.close();
  return claims;
}

console.log(JSON.stringify(await Promise.all(errands.map(run))));
