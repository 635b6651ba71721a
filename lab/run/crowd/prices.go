package crowd

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"

	"github.com/halyard-exchange/halyard/internal/orders/feed"
)

// servePrices holds every index at its price in the genesis, since a market with no index
// does not trade. The caller closes the server.
func (c *crowd) servePrices() (*http.Server, error) {
	listener, err := net.Listen("tcp", c.Prices)
	if err != nil {
		return nil, fmt.Errorf("serving prices: %w", err)
	}
	server := &http.Server{Handler: feed.StartingPrices(c.Genesis)}
	go server.Serve(listener) // it returns when the server is closed
	return server, nil
}

// checkPriced returns an error unless the validator answers, and has a fresh index for every market.
func (c *crowd) checkPriced(ctx context.Context) error {
	var reply struct{ Markets []struct{ Stale bool } }
	if err := c.post(ctx, "/halyard.v1.Exchange/GetMarkets", []byte("{}"), &reply); err != nil {
		return err
	}
	for _, m := range reply.Markets {
		if m.Stale {
			return errors.New("its prices are stale: can the validators reach the address of --prices?")
		}
	}
	return c.post(ctx, "/info", []byte(`{"type":"allMids"}`), new(any))
}
