// A payment is made once, goes where it was meant to, and has its end told.

import { readFileSync } from "node:fs";
import { create, toBinary } from "@bufbuild/protobuf";
import { api, Key } from "@halyard-exchange/client";
import { expect, type Page } from "@playwright/test";
import { field } from "./bridged";
import {
  type Devnet,
  dialogButton,
  fact,
  faultySessions,
  fund,
  newest,
  payments,
  place,
  rows,
  sharing,
  showTable,
  test as alone,
} from "./devnet";
import { TestWallet } from "./wallet";

const test = sharing();

const open = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).click();
const tick = (page: Page) => page.getByRole("checkbox", { name: "I have checked" }).check();

async function draftTransfer(page: Page, amount: string, to: string) {
  await open(page, "Transfer");
  await field(page, "Amount").fill(amount);
  await field(page, "To").fill(to);
}

async function connectWallet(page: Page, devnet: Devnet) {
  const wallet = await TestWallet.install(page);
  await page.goto(devnet.url());
  for (const name of ["Connect wallet", "Test wallet", "Get test money", "Approve trading key"]) await open(page, name);
  await expect(page.getByRole("dialog")).toBeHidden();
  return wallet;
}

for (const [kind, payee] of [
  ["Transfer", "To"],
  ["Withdraw", "Pay to"],
] as const) {
  test(`${kind} outlives a reload, shows in a second tab, and pays once`, async ({ page, context, devnet }) => {
    const fault = await faultySessions(context);
    await fund(page, devnet.url());
    await open(page, kind);
    await field(page, "Amount").fill("111");
    await field(page, payee).fill(kind === "Transfer" ? devnet.newAccount("payee", 100) : "bank");
    Object.assign(fault, { isDeaf: true, isMute: true });
    await dialogButton(page).click();
    await expect.poll(() => fault.sent).toBeGreaterThan(0);

    await page.reload();
    const other = await context.newPage();
    await other.goto(devnet.url());
    fault.isMute = false;
    await other.reload(); // Both tabs send it now, and neither hears of it.
    for (const tab of [page, other]) {
      await open(tab, kind);
      await expect(tab.getByRole("dialog")).toContainText(`Still on its way: ${kind} $111.00`);
      await expect(dialogButton(tab)).toBeDisabled();
    }
    await expect(fact(page, "Equity")).toHaveText("$9,889.00");
    await other.close();

    fault.isDeaf = false;
    await page.reload();
    await expect(payments(page)).toContainText(/\$111\.00.*(Done|Debited.*)\. ✓ Block/);
    await page.reload();
    await payments(page).getByRole("button", { name: "OK" }).click();
    await expect(payments(page)).toBeHidden();
    await expect(fact(page, "Equity")).toHaveText("$9,889.00");
  });
}

test("a payment that the wallet had not signed before a reload is said not to be sent", async ({ page, devnet }) => {
  const wallet = await connectWallet(page, devnet);
  const prompted = new Promise<void>((resolve) => (wallet.think = () => new Promise(() => resolve())));
  await open(page, "Withdraw");
  await field(page, "Amount").fill("50");
  await dialogButton(page).click();
  await prompted;
  await page.reload();
  await expect(payments(page)).toContainText(/Withdraw \$50\.00.*Not sent\./);
});

// Each of these ends only when its ID has left the nonce window, so they wait together.
test("the end is told of a payment or an order that never arrived, or whose outcome no validator keeps", async ({
  browser,
  devnet,
}) => {
  const notKept = create(api.SessionUpdateSchema, { end: { code: "not_kept", keptFrom: 1_000_000n } });
  const payee = devnet.newAccount("patient", 100);
  const send = async (faults: { neverArrives?: boolean; isOutcomeLost?: boolean; isHistoryLost?: boolean }) => {
    const context = await browser.newContext();
    const fault = await faultySessions(context);
    fault.isMute = Boolean(faults.neverArrives);
    if (faults.isOutcomeLost)
      await context.routeWebSocket(/\/session/, (socket) => socket.send(Buffer.from(toBinary(api.SessionUpdateSchema, notKept))));
    // One validator's word is not enough.
    if (faults.isHistoryLost)
      await context.route(/ListTransfers/, (route) =>
        route.request().url().startsWith(devnet.url()) ? route.continue() : route.abort(),
      );
    const page = await context.newPage();
    await fund(page, devnet.url());
    await draftTransfer(page, "6000", payee);
    await dialogButton(page).click();
    await expect.poll(() => fault.sent).toBeGreaterThan(0);
    await page.reload();
    await page.getByRole("link", { name: "Network" }).click();
    return page;
  };
  const order = await browser.newPage();
  const orderFault = await faultySessions(order.context());
  orderFault.isMute = true;
  await fund(order, devnet.url());
  await place(order, "Buy", "0.01", "60000");
  await expect.poll(() => orderFault.sent).toBeGreaterThan(0);
  await order.reload();
  await expect(newest(order)).toContainText("On its way");
  const unsent = await send({ neverArrives: true });
  const forgotten = await send({ isOutcomeLost: true });
  const both = await send({ neverArrives: true, isOutcomeLost: true });
  const unknowable = await send({ isOutcomeLost: true, isHistoryLost: true });

  const patiently = { timeout: 120_000 };
  await expect(newest(order)).toContainText(/Dropped.*No block took it in time.*✓ Block/, patiently);
  await expect(payments(unsent)).toContainText(/Not paid\. No block took it in time.*✓ Block/, patiently);
  await expect(payments(forgotten)).toContainText("Done, by the validators' histories.", patiently);
  await expect(payments(both)).toContainText("Not paid, by the validators' histories", patiently);
  await expect(payments(unknowable)).toContainText(/Unknown.*do not repeat it/, patiently);
  expect(devnet.equityOf(payee)).toBe("12100");

  await unknowable.getByRole("link", { name: "Portfolio" }).click();
  await open(unknowable, "Transfer");
  await expect(unknowable.getByRole("dialog")).toContainText(/Unknown.*do not repeat it/);
  await expect(dialogButton(unknowable)).toBeDisabled();
  await unknowable.keyboard.press("Escape");
  await open(unknowable, "I have checked");
  await draftTransfer(unknowable, "100", payee);
  await expect(dialogButton(unknowable)).toBeEnabled();
  for (const page of [order, unsent, forgotten, both, unknowable]) await page.context().close();
});

test("Withdraw refuses an address that nobody can spend from, and asks of any that it cannot judge", async ({ page, devnet }) => {
  const stranger = devnet.newAccount("stranger", 1000);
  const strangersKey = Key.generate().address;
  devnet.halyard(`apikey grant ${strangersKey} --key stranger`);
  devnet.halyard("subaccount open 1 100 --key stranger");
  await connectWallet(page, devnet);
  const dialog = page.getByRole("dialog");
  await open(page, "Withdraw");
  await field(page, "Amount").fill("25");
  await expect(dialogButton(page)).toBeEnabled(); // for the connected wallet
  await expect.soft(dialog).toContainText("A withdrawal cannot be undone.");
  for (const [payee, why] of Object.entries({
    "0x000000000000000000000000000000000000dEaD": "Nobody has the key",
    "0x0000000000000000000000000000000000000001": "Nobody has the key",
    [devnet.halyard("keys show stranger/1").trim()]: "That is a subaccount",
  })) {
    await field(page, "Pay to").fill(payee);
    await expect(dialog).toContainText(why);
    await expect(dialogButton(page)).toBeDisabled();
    await expect(dialog.getByRole("checkbox")).toBeHidden();
  }
  for (const [payee, why] of Object.entries({ [stranger]: "is a Halyard account", [strangersKey]: "paid to a trading key" })) {
    await field(page, "Pay to").fill(payee);
    await expect(dialog).toContainText(why);
    await expect(dialogButton(page)).toBeDisabled();
    await tick(page);
    await expect(dialogButton(page)).toBeEnabled();
  }
});

test("Add a key refuses a slip, and names it", async ({ page, devnet }) => {
  const wallet = await connectWallet(page, devnet);
  await page.getByRole("link", { name: "Portfolio" }).click();
  await open(page, "Add a key");
  for (const [key, why] of Object.entries({
    [`0x${"0".repeat(40)}`]: "Nobody has the key",
    [wallet.address]: "the account's own address",
    "0x5aAeb6054F3E94C9b9A09f33669435E7Ef1BeAed": "do not fit its checksum",
    [devnet.newAccount("trader", 100)]: "an account of its own",
  })) {
    await field(page, "Address").fill(key);
    await expect(page.getByRole("dialog")).toContainText(why);
    await expect(dialogButton(page)).toBeDisabled();
  }
});

test("an amount is shown as it is read, and held to the minimums before it is signed", async ({ page, devnet }) => {
  await fund(page, devnet.url());
  const dialog = page.getByRole("dialog");
  await draftTransfer(page, "2.500", Key.generate().address);
  await tick(page);
  for (const [amount, why] of Object.entries({
    "2.500": "can be read in two ways",
    "9.99": "opens an account must be at least $10.00",
    "9995": "An account must keep $10.00",
  })) {
    await field(page, "Amount").fill(amount);
    await expect(dialog).toContainText(why);
    await expect(dialogButton(page)).toBeDisabled();
  }
  await field(page, "To").fill(devnet.newAccount("friend", 100));
  await field(page, "Amount").fill("0,004");
  await expect(fact(page, "You send")).toHaveText("$0.004");
  await dialogButton(page).click();
  await expect(payments(page)).toContainText("Transfer $0.004");
  await showTable(page, "Transfers");
  await expect(rows(page, "transfers").first()).toContainText("−$0.004");
});

alone.use({ bots: false });

// The fee would stay for every later test, so this has a devnet of its own.
alone("a withdrawal's fee is called one, and an export's name has its days", async ({ page, devnet }) => {
  await devnet.decree("--withdrawal-fee 1");
  await fund(page, devnet.url());
  await open(page, "Withdraw");
  await expect(fact(page, "Fee, on top")).toHaveText("$1.00");
  await field(page, "Amount").fill("100");
  await field(page, "Pay to").fill("bank");
  await dialogButton(page).click();
  await expect(page.getByRole("dialog")).toContainText("Withdrawal receipt");
  await page.keyboard.press("Escape");
  await showTable(page, "Transfers");
  await expect(rows(page, "transfers").first()).toContainText("Withdrawal fee−$1.00Treasury");
  await expect(page.getByText("As far back as this node keeps them")).toBeVisible();
  await page.getByLabel("First day").fill("2020-01-01");
  const [file] = await Promise.all([page.waitForEvent("download"), open(page, "Export CSV")]);
  expect(file.suggestedFilename()).toMatch(/-2020-01-01-to-20\d\d-\d\d-\d\d\.csv$/);
  expect(readFileSync(await file.path(), "utf8")).toContain(",withdrawal_fee,-1,");
});

test("a transfer from another tab leaves a different draft as it is", async ({ page, context, devnet }) => {
  const friend = devnet.newAccount("pen-friend", 100);
  await fund(page, devnet.url());
  await draftTransfer(page, "77", friend);
  const other = await context.newPage();
  await other.goto(devnet.url());
  await draftTransfer(other, "11", friend);
  await dialogButton(other).click();
  await expect(payments(other)).toContainText("Done");
  await expect(page.getByRole("dialog")).toContainText("Your last one: Transfer $11.00");
  await payments(other).getByRole("button", { name: "OK" }).click();
  await expect(page.getByRole("dialog")).toContainText("Another tab has just sent one: Transfer $11.00");
  await expect(field(page, "Amount")).toHaveValue("77");
});
