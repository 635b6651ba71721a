package trader

// This file makes the tests of a decree that need the ledger, on one validator's word.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/payee"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ledgersRefusal is why a block would now refuse a decree that the charters admit, or nil. The terms are those that it amends.
func (s *session) ledgersRefusal(ctx context.Context, d *charter.Decree, terms *genesis.Genesis) (refused, err error) {
	a, err := d.Changes.Amendment()
	if err != nil || len(a.Payees())+len(a.Settlements) == 0 {
		return nil, err
	}
	for _, to := range a.Payees() {
		if refused = payee.Check(to); refused != nil {
			return refused, nil
		}
	}
	markets, err := s.client.Markets(ctx)
	if err != nil {
		return nil, err
	}
	if refused = checkAgainstMarkets(a, terms, markets); refused != nil || len(a.Payees()) == 0 {
		return refused, nil
	}
	for _, node := range s.statusOfAll(ctx) {
		if node.status != nil {
			if refused, err = findBadPayee(ctx, node.Endpoint, a.Payees()); err == nil {
				break
			}
		}
	}
	return refused, err
}

// findBadPayee refuses a vault or an API wallet. Only Hyperliquid's API says whether an address is a wallet.
func findBadPayee(ctx context.Context, endpoint string, payees []unit.Address) (refused, err error) {
	for _, to := range payees {
		body := strings.NewReader(fmt.Sprintf(`{"type":"userRole","user":%q}`, to))
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(endpoint, "/")+"/info", body)
		if err != nil {
			return nil, err
		}
		request.Header.Set("Content-Type", "application/json")
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return nil, err
		}
		var answer struct{ Role, HeldBy string }
		err = errors.Join(json.NewDecoder(io.LimitReader(response.Body, 4096)).Decode(&answer), response.Body.Close())
		switch {
		case err != nil || answer.Role == "":
			return nil, fmt.Errorf("%s does not say whether %v is an API wallet: %s", endpoint, to, response.Status)
		case answer.Role == "vault":
			return refusal.Errorf(refusal.NotForVault, "%v is a vault, which takes money only for shares: pay its leader's account instead", to), nil
		case answer.Role == "agent" || answer.HeldBy != "":
			return refusal.Errorf(refusal.KeyNotAllowed, "%v is an API wallet, which cannot spend a payout", to), nil
		}
	}
	return nil, nil
}

func checkAgainstMarkets(a *charter.Amendment, terms *genesis.Genesis, now *halyardv1.GetMarketsResponse) error {
	for _, settlement := range a.Settlements {
		m, isListed := terms.MarketNamed(settlement.Name)
		if !isListed || int(m) >= len(now.Markets) || now.Markets[m].Stale {
			continue
		}
		index, err := terms.Markets[m].ParsePrice(now.Markets[m].IndexPrice)
		if err == nil {
			err = settlement.CheckBand(&terms.Markets[m], index)
		}
		if err != nil {
			return err
		}
	}
	treasury, err := unit.ParseMicros(now.Treasury)
	if err != nil {
		return err
	}
	return a.Payouts.CheckCover(treasury)
}
