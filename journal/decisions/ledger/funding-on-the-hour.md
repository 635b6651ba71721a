# Funding on the hour

Status: current.

## The problem

Intervals counted from the genesis's time, which founding does not round. On a devnet ccxt announced a payment at 00:00:00, and it fell due at 00:53:38.
By their sources, Hummingbot assumes the full hour too, and Freqtrade joins payments to hourly candles, so it would book none.

## Options

| Option | Verdict |
|---|---|
| Round the genesis's time down | Mends no running network |
| Count from the epoch, and pay a whole interval at the change | Up to an hour is paid twice, or skipped |
| Count from the epoch, and pay for the time since the last payment | Chosen |

The ledger's head records when protocol 4 began. The last payment by the old count follows from that, so nothing else is stored.

The odd payment could scale its amount, or its premium. Every API works a past rate out from the premium in the block's notes, whose layout released clients know.
So the premium is scaled: rate, premium and amount then agree everywhere. That rounds by at most a millionth, as the mean already does.

Until the new protocol's first block, the APIs give the time by the old count. The decree names a height, so nobody knows sooner which of the two will come first.

## Tests

`TestFundingMovesToTheHourAndPaysEachMinuteOnce` changes protocol at three moments, with a voter that restarts at each block. It and `TestANewNetworksFundingFallsDueOnTheHour` fail with the old count.
The ledger's model has intervals of 61 s, which do not divide its genesis's time. The lab's checker keeps the time that has been paid for, and so states the rule another way.
