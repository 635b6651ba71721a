# A typed number that has two readings is refused

Status: current.

## The problem

Many people write sixty thousand as "60.000". The screen armed a stop at $60 for that ([bug 3047](../../bugs/fixed/screen/bug-3047-numbers-with-two-readings.md)), and the command would have. But "1.234" is an ordinary price of a cheap coin.

## The rule

A number is doubtful if it has one to three digits that do not begin with 0, one mark, and exactly three digits.

| It is | With a comma | With a point |
|---|---|---|
| an amount of dollars | refused | refused |
| a price, or a size in coins | refused | refused if it ends in 0 |

A share needs its `%`, unless it is 0. Each refusal gives two spellings that are taken, such as `1234` and `1.2340`. The SDKs' parsers are for programs, and are unchanged.

## Options

None of these was built. They were judged on examples.

| Option | Why not |
|---|---|
| Refuse three decimals in prices and sizes always | The API prints no zeros at the end, so under the rule any price or size that it prints can be typed back. This would refuse most prices of a coin near $2 |
| Refuse a price only if the larger reading is nearer the market's | It spares scripts that print `150.120`. But the command would need a price, which it cannot get in a halt, and the price of the listing goes stale both ways |
| Take three decimals where the market's step has three | "5.000" would still buy 5 coins and not 5,000 |
| The browser's locale | People type as they are used to, whatever it says |
| Keep bare fractions for decrees, which are shown before they are signed | `--taker-fee 0.03` is a fee of 3%, and two rules are harder to learn than one |

## What is left

"1.234" coins, or a price of "3.255", is taken as a decimal. A market that is priced in thousands seldom has so fine a tick, and then refuses it. A size is then smaller than was meant, and the form shows its value.
