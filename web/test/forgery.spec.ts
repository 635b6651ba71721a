// The page is served through a proxy that rewrites a real validator's answers.

import { once } from "node:events";
import { createServer, request as forward } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { type DescMessage, fromBinary, type MessageShape, toBinary } from "@bufbuild/protobuf";
import { api } from "@halyard-exchange/client";
import { expect } from "@playwright/test";
import { fund, newest, place, rows, showTable, test } from "./devnet";

// The bots' takers could leave so little of the best ask that the order got two fills.
test.use({ bots: false });

/** How to rewrite each answer, by the last part of its path. */
type Lies = Record<string, (body: Buffer) => Uint8Array>;

async function startLiar(validator: string, lies: () => Lies) {
  const server = createServer((request, response) => {
    const { "accept-encoding": _, ...headers } = request.headers;
    const onward = forward(validator + request.url, { method: request.method, headers }, async (answer) => {
      const rewrite = lies()[request.url!.split("/").at(-1)!];
      const { "content-length": _, ...headers } = answer.headers;
      response.writeHead(answer.statusCode!, headers);
      if (rewrite && answer.statusCode === 200) response.end(rewrite(await buffer(answer)));
      else answer.pipe(response);
    });
    request.pipe(onward).on("error", () => response.destroy());
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

const editing =
  <Schema extends DescMessage>(schema: Schema, edit: (message: MessageShape<Schema>) => void) =>
  (body: Buffer) => {
    const message = fromBinary(schema, body);
    edit(message);
    return toBinary(schema, message);
  };

const history = (edit: (fills: api.AccountFill[]) => void): Lies => ({
  ListAccountFills: editing(api.ListAccountFillsResponseSchema, ({ fills }) => fills.length > 0 && edit(fills)),
});

/** Hides the honest validators from the page. */
const alone: Lies = { "": (page) => Buffer.from(page.toString().replace(/data-validators="[^"]*"/, "")) };

/** Turns the 10 lots that were bought into 20, in the history and in the fill's canonical bytes alike. */
const doubled: Lies = {
  ...history(([fill]) => (fill!.size = "0.0002")),
  GetFill: editing(api.GetFillResponseSchema, ({ fill, leaf }) => {
    const afterPrice = leaf!.item.findIndex((byte, i) => i >= 3 && byte < 0x80) + 1;
    expect(leaf!.item[afterPrice]).toBe(2 * 10);
    leaf!.item[afterPrice] = 2 * 20;
    fill!.size = "0.0002";
  }),
};

/** Spoils each vote of a block's commit: field 4, of 64 bytes. */
function spoilVotes(block: api.Block) {
  const commit = block.proof!.signedHeader;
  for (let i = 0; i < commit.length; i++) if (commit[i] === 0x22 && commit[i + 1] === 64) commit[i + 2]! ^= 1;
}

/**
 * Leaves the fill, its path and its header true, and spoils every copy of its block's commit. One good copy would
 * prove the header, and the page would then be right to call the fill final.
 */
const unsigned = (height: number): Lies => ({
  GetFill: editing(api.GetFillResponseSchema, ({ block }) => spoilVotes(block!)),
  GetBlock: editing(api.GetBlockResponseSchema, ({ block }) => {
    if (Number(block!.height) === height) spoilVotes(block!);
  }),
});

test("a validator that serves a forged fill does not get it marked final", async ({ page, devnet }) => {
  let lies: Lies = {};
  const liar = await startLiar(devnet.url(), () => lies);
  await fund(page, liar);
  devnet.halyard("keys new maker");
  devnet.halyard("faucet 10000 maker");
  devnet.halyard("order sell 0.01 BTC --price 65000");
  await place(page, "Buy", "0.0001");
  await expect(newest(page)).toContainText("Filled");
  // A reloaded page then verifies a newer block as the head, and has no memory of the fill's.
  const filledAt = await newest(page).getByRole("link").innerText();
  const heightIn = (text: string) => Number(text.replace(/\D/g, ""));
  await expect.poll(async () => heightIn(await page.locator("header .pulse").innerText())).toBeGreaterThan(heightIn(filledAt));

  const cases: [string, Lies, string[]][] = [
    ["the truth", alone, ["✓ Final"]],
    ["another price, beside a true proof", { ...alone, ...history(([fill]) => (fill!.price = "1")) }, ["✕ Forged"]],
    ["the other side", { ...alone, ...history(([fill]) => (fill!.side = "sell")) }, ["✕ Forged"]],
    [
      "a fill that no block has",
      { ...alone, ...history((fills) => fills.push({ ...fills[0]!, sequence: 999 })) },
      ["✓ Final", "Unproven"],
    ],
    ["a true fill twice", { ...alone, ...history((fills) => fills.push(fills[0]!)) }, ["✓ Final"]],
    ["a proof altered to match", { ...alone, ...doubled }, ["Unproven"]],
    ["a commit with bad signatures", { ...alone, ...unsigned(heightIn(filledAt)) }, ["Unproven"]],
  ];
  for (const [name, told, marks] of cases) {
    await test.step(name, async () => {
      lies = told;
      await page.reload();
      await showTable(page, "Fills");
      await expect(rows(page, "fills").getByRole("link")).toHaveText(marks);
    });
  }

  await test.step("the fill's own page shows nothing without a proof", async () => {
    await rows(page, "fills").getByRole("link").click();
    await expect(page.getByText("Cannot load a proof of this fill")).toBeVisible();
    await expect(page.getByText("Final")).toBeHidden();
  });

  await test.step("a proof altered to match, with honest validators in reach", async () => {
    // A bad proof sends the page to an honest validator, whose history would put the true fill in the row within a second.
    // So the others are out of reach until the liar has given its proof, and their histories stay so.
    let hasGivenProof = false;
    lies = { ...doubled, GetFill: (body) => ((hasGivenProof = true), doubled.GetFill!(body)) };
    const isHonest = (url: URL) => [0, 1, 2, 3].some((v) => url.origin === devnet.url(v));
    await page.goto("about:blank");
    await page.route(isHonest, (route) =>
      hasGivenProof && !route.request().url().endsWith("/ListAccountFills") ? route.continue() : route.abort(),
    );
    await page.goto(liar);
    await showTable(page, "Fills");
    await expect(rows(page, "fills").getByRole("link")).toHaveText(["✕ Forged"]);
    await page.unrouteAll({ behavior: "wait" });
  });

  await test.step("a genesis with the liar's own key in it", async () => {
    const ownKey = `"key": "${"ab".repeat(32)}"`;
    lies = {
      GetGenesis: editing(
        api.GetGenesisResponseSchema,
        (genesis) => (genesis.json = genesis.json.replace(/"key": "\w+"/, ownKey)),
      ),
    };
    await page.reload();
    await expect(page.getByRole("alert")).toContainText("This is not the network that you expected");
  });
});
