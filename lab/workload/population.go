package workload

import (
	"math"
	"slices"
)

// Role says why an account exists.
type Role uint8

// The roles, in the order of the population.
const (
	Trader       Role = iota // sends the flow
	Counterparty             // idle; holds the other side of the traders' net positions
	Quoter                   // the maker of one mass cancel
	Flooder                  // one of a flood's accounts
	Specialist               // one of the variety's accounts
)

// Account is one account as it stands before the preload. The population lists the
// traders, busiest first, then the counterparty, then each event's extra accounts, then the variety's.
type Account struct {
	Number     int // its index in the population, plus 1
	Role       Role
	Event      int       // the index in Workload.Events of a Quoter's or Flooder's event
	Specialty  Specialty // of a Specialist
	Wallet     bool      // it signs EIP-712 requests, as only a Trader or a Specialist may
	Collateral Micros
	// Positions were all entered at StartPrice, and sum to zero in each market.
	Positions []Position
	// Validators get its requests. It reads commits from the first and lives in
	// that one's region. If the network has observers, these are observers.
	Validators []int

	// Where a trader's reduce-only orders go, even if its leverage is 0.
	homeMarket  int
	closingSide Side
}

// Position is a holding in one market. Size is negative for a short, and never 0.
type Position struct {
	Market int
	Size   Lots
}

// Account returns the account with the given number.
func (w *Workload) Account(number int) *Account { return &w.Population[number-1] }

// Traders is the part of the population that sends the flow.
func (w *Workload) Traders() []Account { return w.Population[:w.Accounts.Count] }

// ampleCollateral funds an event's extra account.
const ampleCollateral = 1_000_000 * USD

func (w *Workload) accountWeights() []float64 {
	return zipf(w.Accounts.Count, w.Accounts.Zipf, w.Accounts.ZipfOffset)
}

func (w *Workload) drawPopulation() []Account {
	accounts := w.drawTraders()
	accounts = append(accounts, w.counterparty(accounts))
	for i, event := range w.Events {
		switch e := event.(type) {
		case MassCancel:
			quotes := Micros(float64(e.Quotes)*w.Book.meanOrderUSD()) * USD
			accounts = append(accounts, Account{Role: Quoter, Event: i, Collateral: ampleCollateral + quotes})
		case Flood:
			accounts = append(accounts, w.drawFlooders(e, i)...)
		}
	}
	accounts = append(accounts, w.Variety.specialists()...)
	draw := w.validatorDraw()
	for i := range accounts {
		accounts[i].Number = i + 1
		if accounts[i].Role != Flooder {
			accounts[i].Validators = draw()
		}
	}
	w.moveToObservers(accounts)
	return accounts
}

func (w *Workload) drawTraders() []Account {
	r, wallets := w.random("traders"), w.random("wallets")
	markets := newDistribution(zipf(w.Markets.Count, w.Flow.MarketZipf, 0))
	leverages := newDistribution(weightsOf(w.Accounts.Leverage))
	weights := w.accountWeights()
	coverPerWeight := w.Accounts.QuoteCover * float64(w.Book.RestingOrders) * w.Book.meanOrderUSD() / sum(weights)

	traders := make([]Account, len(weights))
	for i, weight := range weights {
		base := r.logNormal(w.Accounts.CollateralUSD, w.Accounts.CollateralSigma)
		leverage := w.Accounts.Leverage[leverages.draw(r)].Value
		market, side := markets.draw(r)+1, r.side(w.Accounts.LongShare)
		traders[i] = Account{
			Collateral:  Micros(math.Round((base + coverPerWeight*weight) * float64(USD))),
			Wallet:      wallets.chance(w.Accounts.EIP712Share),
			homeMarket:  market,
			closingSide: side.Opposite(),
		}
		if size := Lots(math.Round(leverage * base / float64(startLotValue/USD))); size > 0 {
			traders[i].Positions = []Position{{market, side.Signed(size)}}
		}
	}
	return traders
}

func (w *Workload) counterparty(traders []Account) Account {
	net := make([]Lots, w.Markets.Count)
	for _, a := range traders {
		for _, p := range a.Positions {
			net[p.Market-1] += p.Size
		}
	}
	a := Account{Role: Counterparty}
	for i, size := range net {
		if size != 0 {
			a.Positions = append(a.Positions, Position{i + 1, -size})
			a.Collateral += Micros(max(size, -size)) * startLotValue
		}
	}
	return a
}

// drawFlooders spreads a flood's accounts, one connection each, over its targets.
func (w *Workload) drawFlooders(e Flood, event int) []Account {
	n := w.Network.Validators
	targets := w.random("flood targets", event).Perm(n)[:max(1, int(math.Round(e.TargetShare*float64(n))))]
	flooders := make([]Account, e.Accounts)
	for i := range flooders {
		flooders[i] = Account{Role: Flooder, Event: event, Validators: []int{targets[i%len(targets)]}}
		// Funding a forger leaves its signature as the only ground to refuse it.
		if e.Style != Unfunded {
			flooders[i].Collateral = ampleCollateral
		}
	}
	return flooders
}

// validatorDraw returns a function that draws the next account's validators.
func (w *Workload) validatorDraw() func() []int {
	r, n := w.random("validators"), w.Network.Validators
	shuffled := r.Perm(n)
	ranks := newDistribution(zipf(n, w.Clients.ValidatorZipf, 0))
	return func() []int {
		chosen := []int{shuffled[ranks.draw(r)]}
		for len(chosen) < min(w.Clients.Copies, n) {
			if v := r.IntN(n); !slices.Contains(chosen, v) {
				chosen = append(chosen, v)
			}
		}
		return chosen
	}
}
