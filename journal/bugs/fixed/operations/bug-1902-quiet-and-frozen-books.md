# Bug 1902: a quiet book is dropped, and a frozen one counts for ever

**Status: fixed.** Found by reading the venues' documents against the presets. No real venue was contacted, then or for the fix.

**How it showed.** Kraken speaks only when a best price changes, so its USDT aged out. With Coinbase down, USDT then had no price, and Binance and OKX stopped counting.
In the other direction, Crypto.com and Bitstamp seem to date each answer, so a frozen book there stayed fresh. Two of those beside two working venues gave a price halfway between.

**Cause.** One time stood for two things: that the source still vouches for a quote, and that its book is alive.

**Fix.** A quote has both. A stream that sends every change vouches for all that its present connection has quoted, up to the newest time on it. A book that has not moved is dropped after a minute (an hour for USDT),
or after 10 s once two moving sources are 0.5% away on one side.

| Option | Why not |
|---|---|
| Let heartbeats renew a quote | Kraken's have no time, so a connection that lags would pass old prices for new |
| Renew Coinbase's too | Its ticker comes with trades, so silence does not mean that the book stands |
| Drop a still book as soon as one other moves | One venue could then deny a quiet coin its price |

**What is left.** Frozen books beside at most one working venue can hold a price for a minute, and USDT's for an hour. A source that gives one price, such as an operator's own service, has no such limit.
A coin whose books all stand still for a minute loses its price.

**Tests.** `TestOneVenuesOutageTakesNoOtherAway`, `TestBooksThatStandStillUnderNewDatesDoNotHoldThePrice`, `TestAQuietMarketKeepsItsPriceForAMinuteWhateverOneVenueSays`, `TestAStreamVouchesOnlyForWhatItsPresentConnectionHasSent`,
`TestANewConnectionDoesNotVouchForWhatTheLastOneSent`. Each [fails with its part undone](../../../tests/fixes-undone.md).
