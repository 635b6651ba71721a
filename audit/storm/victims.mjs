// Puts both native clients and some new observers before nodes that serve what retired keys have signed. It judges nothing.
import fs from "node:fs";
import path from "node:path";
import { FalseAPI, FalseUpstream } from "./faults/impostor.mjs";
import { otherBlock, otherReceipt } from "./faults/forger.mjs";
import { Validator, runCommand, sleep } from "./network.mjs";
import { namedBy } from "./wire.mjs";

const OBSERVER_PATIENCE_MS = 60_000;

// A client's run gives what the command would: a `status`, the `text` of its result, and what it `said` of a failure.
function command(custodian, home) {
  const saved = custodian.at(path.join(home, "handovers"));
  const network = ["--network", custodian.folder];
  return {
    fetch: ({ account, id }, { http2 }) =>
      custodian.run(home, ["get", `${id}`, `0x${account}`, "--out", custodian.at("served.json"), ...network], new URL(http2)),
    async account(address, { http2 }) {
      const words = ["account", `0x${address}`, "--via", http2, "--json", ...network];
      const [error, text, said] = await runCommand(custodian.binary, custodian.at(home), words);
      return { status: error?.code ?? 0, text, said };
    },
    handovers() {
      const file = fs.readdirSync(saved).find((name) => name.endsWith(".json"));
      return JSON.parse(fs.readFileSync(path.join(saved, file)));
    },
  };
}

// Unlike the command, one TypeScript client lasts through all its calls, and so shows what a forgery leaves in memory.
async function typescript(custodian) {
  const { Client, fetchTransport, parseGenesis } = await import("../../client/typescript/dist/index.js");
  let saved, endpoint;
  const client = new Client({
    genesis: parseGenesis(fs.readFileSync(custodian.at("genesis.json"), "utf8")),
    endpoints: ["http://127.0.0.1"],
    transport: () => ({ unary: (...call) => fetchTransport(endpoint).unary(...call) }),
    handovers: { load: () => saved, save: (text) => (saved = text) },
    patienceMs: 10_000,
  });
  const run = ({ http1 }, call) => {
    endpoint = http1;
    return call().then(
      (result) => ({ status: 0, text: JSON.stringify(result), said: "" }),
      (error) => ({ status: 1, text: "", said: `${error.code}: ${error.message}` }),
    );
  };
  const brief = ({ withdrawal }) => ({ destination: withdrawal.destination });
  return {
    fetch: ({ account, id }, node) => run(node, () => client.withdrawalReceipt(`0x${account}`, id).then(brief)),
    account: (address, node) => run(node, () => client.query.getAccount({ account: `0x${address}` }).then(() => ({}))),
    read: (receipt, node) => run(node, () => client.verifyReceipt(receipt).then(() => ({}))),
    handovers: () => JSON.parse(saved),
  };
}

// misleadClients serves each forgery of a `withdrawal` to a new client, and to one that holds every handover.
export async function misleadClients(custodian, withdrawal, last, forgeries) {
  const [node] = custodian.honest;
  const mock = new FalseAPI(node);
  const impostor = await mock.start();
  const honest = { http1: `http://127.0.0.1:${node.port}`, http2: `http://127.0.0.1:${node.port}` };
  const oldPresent = { promise: 232, name: "their time as the present", presentHeight: last - 1 };
  let homes = 0;
  for (const make of [command, typescript])
    for (const forgery of [...forgeries, oldPresent]) {
      const { promise, name, receipt } = forgery;
      const newClient = () => make(custodian, `victim-${last}-${homes++}`);
      const serve = (client, past) => {
        Object.assign(mock, { forgery, past });
        return receipt ? client.fetch(withdrawal, impostor) : client.account(withdrawal.account, impostor);
      };
      const naive = await serve(await newClient(), "false");
      for (const past of ["true", "false", "no"]) {
        const client = await newClient();
        await client.fetch(custodian.owed().at(-1), honest); // The newest receipt brings every handover.
        const informed = [await serve(client, past)];
        if (receipt && client.read) informed.push(await client.read(receipt, impostor));
        const after = { trueReceipt: await client.fetch(withdrawal, honest), handovers: client.handovers() };
        const how = `${name}, served to the ${make.name} client with ${past} past`;
        custodian.record.misledClients.push({ promise, how, last, isReceipt: Boolean(receipt), naive, informed, ...after });
      }
    }
}

async function waitFor(test) {
  for (const end = Date.now() + OBSERVER_PATIENCE_MS; Date.now() < end && !(await test());) await sleep(100);
}

// misleadObserver starts an observer whose only upstream forges one height, and later tells the truth.
async function misleadObserver(custodian, withdrawal, { name, swaps, withheld, isInformed }, k) {
  const [validator] = custodian.honest;
  const upstream = Object.assign(new FalseUpstream(validator), { swaps, withheld });
  const observer = new Validator(validator.binary, custodian.folder, `misled-${k}`, validator.port + 150 + 2 * k);
  const [api, admin] = [0, 1].map((i) => `127.0.0.1:${observer.port + i}`);
  observer.flags = ["--genesis", custodian.at("genesis.json"), "--api", api, "--admin", admin];
  observer.flags.push("--upstream", `any@${await upstream.start()}`);
  const formatMarker = fs.readdirSync(validator.data).find((file) => file.startsWith("format-"));
  for (const file of isInformed ? [formatMarker, "archive/seats"] : [])
    fs.cpSync(path.join(validator.data, file), path.join(observer.data, file), { recursive: true });
  custodian.processes.push(observer);
  observer.start();

  const served = { GetBlock: new Set(), GetWithdrawal: new Set() };
  const queries = {
    GetBlock: { height: withdrawal.height, format: "FORMAT_PROVED" },
    GetWithdrawal: { number: withdrawal.number },
  };
  const servesBoth = async () => {
    for (const [method, query] of Object.entries(queries)) {
      const answer = await observer.call(method, query).catch(() => null);
      if (answer) served[method].add(namedBy(answer.block.proof.signedHeader).hash);
    }
    return served.GetBlock.size && served.GetWithdrawal.size;
  };
  await waitFor(async () => (await servesBoth()) || (isInformed && upstream.offers >= 3));
  Object.assign(upstream, { swaps: [], withheld: withheld.filter(() => !isInformed) });
  await waitFor(servesBoth);
  await observer.kill();
  custodian.record.misledObservers.push({
    name,
    isInformed,
    height: withdrawal.height,
    falseHash: namedBy(swaps[0][1]).hash,
    offers: upstream.offers,
    served: Object.values(served).map((hashes) => [...hashes]),
    surprises: observer.surprises,
  });
}

// misleadObservers forges the block of a founders' `withdrawal`. It needs the keys of all those `seats`.
export async function misleadObservers(custodian, withdrawal, seats) {
  const { block } = await custodian.honest[0].call("GetBlock", { height: withdrawal.height, format: "FORMAT_PROVED" }, 25_000);
  const { signedHeader } = block.proof;
  const swaps = otherBlock(signedHeader, seats);
  const receiptSwaps = otherReceipt(block.proof, custodian.record, withdrawal, seats);
  const cases = [
    { name: "a block, for one that has only the genesis", swaps, withheld: ["/ledger", "/seats"] },
    { name: "a block, for one that follows from the first", swaps, withheld: ["/ledger"], isInformed: true },
    { name: "a block, for one that has jumped over it", swaps, withheld: [], isInformed: true },
    { name: "a receipt, for one that has jumped over it", swaps: receiptSwaps, withheld: [], isInformed: true },
  ];
  await Promise.all(cases.map((kind, k) => misleadObserver(custodian, withdrawal, kind, k)));
}
