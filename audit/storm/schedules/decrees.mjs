// A schedule in which the operators change the network, and a fault comes as each charter begins.
import { execFile } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { promisify } from "node:util";
import { sleep } from "../network.mjs";
import { ANY, strike } from "./strike.mjs";

export const NOTICE_BLOCKS = 16;

// enact has every operator sign the changes, and returns the first height of their charter. The record keeps `facts` with it.
export async function enact(n, changes, facts = {}) {
  const { binary, home } = n.validators.find((v) => !v.liar);
  const folder = path.dirname(home);
  const [file, network] = ["decree.json", "operators.json"].map((name) => path.join(folder, name));
  const endpoints = n.validators.filter((v) => !v.liar).map((v) => `http://127.0.0.1:${v.port}`);
  fs.writeFileSync(network, JSON.stringify({ genesis: "genesis.json", endpoints }));
  fs.rmSync(file, { force: true });
  const decree = (...words) => promisify(execFile)(binary, ["decree", ...words, "--network", network, "--json"]);
  await decree("draft", file, ...changes.split(" "));
  const keys = path.join(folder, "operator-keys");
  for (const key of fs.readdirSync(keys)) await decree("sign", file, "--key", path.join(keys, key));
  // A node hears a moment late that another is voting again.
  for (let tries = 0; tries < 20 && JSON.parse((await decree("show", file)).stdout).risk; tries++) await sleep(250);
  const { hash, beginsAt, sender } = JSON.parse((await decree("send", file)).stdout);
  n.record.decrees.push({ hash, changes, height: Number(beginsAt), ...facts });
  n.record.typists.push(sender.slice(2)); // The command signs for it.
  n.say(`decree: ${changes}, from height ${beginsAt}`);
  return Number(beginsAt);
}

async function strikeAsItBegins(n, r, height) {
  while (n.chain.newest < height - r.pick([1, 1, 2, 3])) await sleep(10);
  if (r.chance(0.4)) {
    await n.kill([...n.validators, ...n.observers]);
    n.heal();
  } else await strike(n, r, r.draw(n.validators, n.f), ANY, 1, 6);
  await n.ready(90_000);
  await r.rest(3, 6);
}

export const DECREES = {
  // One bout lists a market. The next settles it, and changes the fees of the crowd's markets.
  async decrees(n, r) {
    const count = n.record.decrees.filter((d) => /--list|--settle/.test(d.changes)).length;
    const name = `NEW${Math.floor(count / 2)}`;
    const market = count % 2 ? `--settle ${name}=2` : null;
    const names = n.record.genesis.markets.map((m) => m.name).join(",");
    const fees = `--market ${names} --taker-fee 0.0${r.pick([2, 3, 4, 5])}${count % 10}% --maker-fee=${r.pick(["0", "0.01%", "0.005%"])}`;
    const listing = `--list ${name} --tick 0.000001 --lot 1 --price 2 --open-interest-cap 1000`;
    await strikeAsItBegins(n, r, await enact(n, market ? `${market} ${fees}` : listing));
  },

  // Each bout sets a fee on withdrawals, and tiers through which the crowd climbs within seconds.
  async fees(n, r) {
    const step = r.pick([5000, 20_000, 60_000]);
    const tiers = [
      { volume: `${step}`, maker: "0.00008", taker: r.pick(["0.0003", "0.0009"]) },
      { volume: `${3 * step}`, maker: "-0.00001", taker: "0.00025" },
      { volume: `${6 * step}`, maker: "-0.0001", taker: r.pick(["0.000101", "0.0002"]) },
    ];
    const withdrawalFee = r.pick(["0.25", "1", "2.000001"]);
    const words = tiers.map((t) => `${t.volume}:${t.maker}:${t.taker}`);
    await strikeAsItBegins(
      n,
      r,
      await enact(n, `--fee-tiers ${words} --withdrawal-fee ${withdrawalFee}`, { tiers, withdrawalFee }),
    );
  },
};
