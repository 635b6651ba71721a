package node

import (
	"net/http"
	"time"

	"github.com/halyard-exchange/halyard/web"
)

// withScreen adds the trading screen to the public API.
func (n *node) withScreen(api http.Handler) http.Handler {
	return web.Handler(web.Site{Validators: n.publicURLs, Faucet: n.Settings.API.Faucet, Bridge: n.Settings.API.Bridge}, api)
}

func (n *node) publicURLs() (urls []string) {
	for _, member := range n.census.View(time.Now()).Members {
		urls = append(urls, member.API)
	}
	return append(urls, n.Settings.API.Fallbacks...)
}
