// Funding in BCH, whose index stays within 2% of $450. This devnet pays every 2 s.

import assert from "node:assert/strict";
import { it } from "node:test";
import { trader } from "./devnet.js";
import { connect, eventually, has, near } from "./support.js";

const BCH = "BCH/USDC:USDC";
/** The highest premium, 4% in 8 hours, for 2 s. The API rounds rates to millionths. */
const RATE = (0.04 * 2) / (8 * 3600);

export default function funding() {
  const began = Date.now();
  const [short, long] = [connect(trader(), 3), connect(trader(), 0)];
  let bid;

  it("makes longs pay while the book is above the index", async () => {
    await short.createOrder(BCH, "limit", "sell", 1000, 450);
    has(await long.createOrder(BCH, "market", "buy", 1000, 450), { filled: 1000 });
    bid = await short.createOrder(BCH, "limit", "buy", 30, 485);
    await eventually(async () => {
      const last = (await long.fetchFundingRateHistory(BCH, began)).at(-1);
      has(last.info, { coin: "BCH", premium: "0.04" });
      near(last.fundingRate, RATE, 1e-6);
    });
    near((await long.fetchFundingRate(BCH)).markPrice, 450, 9);
    // Each of the million lots pays whole micros, and the fraction is carried on: so four payments are within $1.
    await eventually(async () => {
      const lastFour = (await long.fetchFundingHistory(BCH, began)).slice(-4);
      near(
        lastFour.reduce((sum, payment) => sum + payment.amount, 0),
        -4 * 450_000 * RATE,
        1,
      );
    });
  });

  it("pays the shorts just that, and the payments explain both balances", async () => {
    await short.cancelOrder(bid.id, BCH);
    await short.createOrder(BCH, "limit", "buy", 1000, 450);
    has(await long.createOrder(BCH, "market", "sell", 1000, 450), { filled: 1000 });
    const payments = async (exchange) => (await exchange.fetchFundingHistory(BCH, began)).map((payment) => payment.amount);
    const paid = await payments(long);
    await eventually(async () => assert.deepEqual(await payments(short), paid.map((amount) => -amount))); // prettier-ignore
    const sum = paid.reduce((a, b) => a + b);
    near((await long.fetchBalance()).USDC.total, 100_000 - 900_000 * 0.00035 + sum, 1e-7);
    await eventually(async () => near((await short.fetchBalance()).USDC.total, 100_000 - 900_000 * 0.0001 - sum, 1e-7));
  });
}
