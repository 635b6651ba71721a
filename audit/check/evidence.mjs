// Which counts bear on which promise, where a rig does not give the promise's own number.

// LAB gives the promises of each of the lab's checks, as lab/judge/README.md describes them.
export const LAB = {
  committed: "P1",
  no_fork: "P4",
  no_double_sign: "P5",
  same_chain: "P2 P20",
  told: "P2 P20",
  same_book: "P14",
  signed: "P6 P17",
  within_order: "P7 P18",
  no_dead_fill: "P8 P9",
  only_fills: "P103",
  outcomes: "P19 P29",
  cancels_first: "P8",
  no_stale_fill: "P51",
  priority: "P10",
  fair_drops: "P295",
  triggers: "P54 P57",
  exits: "P56",
  replacements: "P58",
  keys: "P16",
  solvent: "P11",
  collateral: "P11",
  margin: "P296",
  fees: "P15 P266",
  conserved: "P12 P13",
  index: "P267",
  only_due: "P266",
  all_due: "P294",
  isolated: "P15",
  no_idle_loss: "P15",
  paid_in_full: "P35",
  allowance: "P268",
  dust: "P268",
  live: "P39",
  trading: "P40",
  recovers: "P301",
};

// BRIEF has the brief's five promises, each with the lab's checks of it, and the bugs in lab/judge/planted that break it.
export const BRIEF = [
  {
    promise: "A fill counts once over two thirds have signed, is the same everywhere, and is never reverted",
    checks: ["committed", "same_chain"],
    bugs: ["commit-with-half", "fills-reordered-on-disk"],
  },
  {
    promise: "No fill beyond its size or price, or after its cancel or expiry",
    checks: ["within_order", "no_dead_fill"],
    bugs: ["overfill", "limit-price-ignored", "fill-after-cancel", "fill-after-expiry"],
  },
  {
    promise: "No fill makes collateral negative",
    checks: ["solvent", "collateral"],
    bugs: ["trade-overdraws", "liquidation-overdraws", "collateral-is-cash"],
  },
  {
    promise: "With at most f faulty, blocks commit. Crashes never fork",
    checks: ["live", "trading", "no_fork"],
    bugs: ["halts-on-one-crash", "waits-for-everyone", "forget-the-chain"],
  },
  {
    promise: "Clients learn outcomes only from committed blocks",
    checks: ["outcomes", "told"],
    bugs: ["false-outcome", "maker-not-told"],
  },
];

// SUITES gives the npm script of each folder whose files of tests promises name.
export const SUITES = { "client/typescript": "test", compat: "test", web: "test -- --workers=2", contracts: "test:contract" };

// The storm counts each of these under the number of another promise, which says the same or more.
export const COUNTED_AS = { P91: "P61", P260: "P250", P261: "P192", P263: "P240", P264: "P242", N113: "P240" };

const SAFE = "P1 P2 P3 P4 P5 P12 P14";
const BACK = `${SAFE} P28 P36 P43 P45 P92`;

// Each of these says that other promises hold through some fault. Its cases are the storm's bouts of that fault, and it
// is broken if such a run broke one of those others.
export const THROUGH = {
  P95: ["rolling survivor", "P36 P233"],
  P118: ["snapshot rollback", BACK],
  P119: ["full", BACK],
  P120: ["damage", `${BACK} P64 P72`],
  P150: ["store", "P2 P3 P36 P48 P96"],
  P151: ["store", `${BACK} P39 P40 P72`],
  P152: ["store", "P36"],
  P221: ["seats founders resize", "P29 P40"],
  P222: ["seats founders boundaries resize", `${SAFE} P39 P43`],
  P224: ["seats founders boundaries", "P43 P44 P231"],
  P262: ["blackout books power flicker", "P190 P194 P195"],
  P269: ["signers", `${SAFE} P43`],
  N6: ["term", "P45"],
  N22: ["survivor ruin", "P43 P48 P96"],
  N25: ["restores ruin", `${SAFE} P29 P44 P92`],
  N27: ["snapshot", BACK],
  N32: ["reboot power", "P43 P97"],
};

// Each of these says that other promises hold in some kind of run. Its cases are theirs in the runs whose names match.
export const WITHIN = {
  P49: [/^lab overload/, "P39 P40"],
  P182: [/^storm \d+ms/, `${SAFE} P7 P8 P11 P39 P40 P51`],
};
