// A block with more fills than a page, and a vault whose record the node lacks a part of.

import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { api, Key } from "@halyard-exchange/client";
import { expect } from "@playwright/test";
import { fact, rows, test, withClient } from "./devnet";

test.use({ bots: false });
test.afterEach(({ page }) => page.unrouteAll({ behavior: "ignoreErrors" }));

test("a block's fills are asked for a page at a time", async ({ page, devnet }) => {
  await devnet.pinIndex("BTC", "65000");
  const [maker, taker] = [Key.generate(), Key.generate()];
  for (const key of [maker, taker]) devnet.halyard(`faucet 100000 ${key.address}`);
  const order = (key: Key, side: "buy" | "sell", size: string, count: number) =>
    withClient(devnet, key, async (client) => {
      const btc = client.market("BTC");
      const terms = { market: btc.index, side, price: btc.parsePrice("65000"), size: btc.parseSize(size) };
      const tickets = await client.send(...Array.from({ length: count }, () => ({ kind: "place" as const, ...terms })));
      return (await Promise.all(tickets.map((ticket) => ticket.first)))[0]!;
    });
  await order(maker, "sell", "0.001", 120);
  const { height } = await order(taker, "buy", "0.12", 1);

  const limits: number[] = [];
  page.on("request", (request) => {
    const asked = /GetBlock$/.test(request.url()) && fromBinary(api.GetBlockRequestSchema, request.postDataBuffer()!);
    if (asked && !asked.headerOnly) limits.push(asked.limit);
  });
  await page.goto(`${devnet.url()}#/block/${height}`);
  await expect(rows(page, "fills")).toHaveCount(100);
  await page.getByRole("button", { name: "Later fills" }).click();
  await expect(rows(page, "fills")).toHaveCount(20);
  await expect(rows(page, "fills").first()).toContainText(`${height}.100`);
  expect(new Set(limits)).toEqual(new Set([100]));
});

test("a vault's worst drawdown says when the node has not seen all of its life", async ({ page, devnet }) => {
  devnet.newAccount("leader", 10_000);
  const vault = /0x\w{40}/.exec(devnet.halyard("vault open Steady 1000 --key leader"))![0];
  let unseen = 0n;
  await page.route(/GetVault/, async (route) => {
    const response = await route.fetch();
    if (!response.ok()) return route.fulfill({ response });
    const answer = { ...fromBinary(api.GetVaultResponseSchema, await response.body()), worstDrawdown: "0.4", unseen };
    await route.fulfill({ response, body: Buffer.from(toBinary(api.GetVaultResponseSchema, answer)) });
  });
  await page.goto(`${devnet.url()}#/vaults/${vault}`);
  await expect(fact(page, "Worst drawdown")).toHaveText(/^40/);
  unseen = 60_000_000n;
  await expect(fact(page, "Worst drawdown")).toHaveText(/^at least 40/);
});
