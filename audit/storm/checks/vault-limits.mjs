// A vault's cost limit and loss limit, by "What a leader can take" in docs/trading/vaults.md.
//
// The manual does not say how they are rounded, so this works in floating point, with money in micros, and allows for that.
const DAY = 86_400e6;

// MONEY_SLACK is a share of the vault. PRICE_SLACK is of a share's first price, which the API gives in millionths.
export const [MONEY_SLACK, PRICE_SLACK] = [1e-8, 3e-6];

export class Limits {
  spent = 0; // the share of the vault that its fills have lately lost
  lost = 0; // by the fills of the block at hand

  constructor({ costLimit, lossLimit }, time) {
    Object.assign(this, { costLimit: costLimit / 1e6, lossLimit: lossLimit / 1e6, time });
    this.floor = 1 - this.lossLimit;
  }

  // begin a block, in which the vault has that equity and that price of a share before its fills.
  begin(time, equity, price) {
    const days = (time - this.time) / DAY;
    this.spent = Math.max(0, this.spent - this.costLimit * days);
    this.floor *= 1 - this.lossLimit * days;
    Object.assign(this, { time, equity, price });
    this.follow(price);
  }

  follow(price) {
    this.floor = Math.max(this.floor, price * (1 - this.lossLimit));
  }

  costRoom(reduces) {
    return this.equity * (this.costLimit / (reduces ? 1 : 2) - this.spent) - this.lost;
  }

  // passedBy names the limit that a fill would pass. A `doubt` of 1 decides close cases against the fill, and -1 for it.
  passedBy(cost, reduces, doubt) {
    const price = this.price * (1 - (this.lost + cost) / this.equity);
    if (cost > 0 && cost > this.costRoom(reduces) - doubt * (MONEY_SLACK * this.equity + 2)) return "cost";
    if (!reduces && price < this.floor + doubt * PRICE_SLACK) return "loss";
  }

  // endFills takes in what they have lost. Losses compound, since each is a share of what the last has left.
  endFills() {
    const share = this.lost && this.lost / this.equity;
    this.spent = Math.min(this.costLimit, Math.max(0, this.spent + share * (1 - this.spent)));
    this.follow(this.price * (1 - share));
    this.lost = 0;
  }
}
