package node

import (
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/web"
)

// withScreen adds the trading screen to the public API.
func (n *node) withScreen(api http.Handler) http.Handler {
	screen := web.Handler(web.Site{Validators: n.publicURLs, Faucet: n.Settings.API.Faucet, Bridge: n.Settings.API.Bridge}, api)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && r.URL.Path == "/" && crossesInternetInClear(r, &n.Settings.API) {
			http.Error(w, screenNeedsTLS, http.StatusForbidden)
			return
		}
		screen.ServeHTTP(w, r)
	})
}

const screenNeedsTLS = `The trading screen holds your keys, so this node does not send it over the internet without TLS. Its API works as it is.

Its operator can set api.acme or api.tls_certificate, or list a proxy that has TLS in api.exempt.`

// crossesInternetInClear reports whether a request has come without TLS from a public address that is not a known proxy's.
func crossesInternetInClear(r *http.Request, settings *config.API) bool {
	from, err := netip.ParseAddrPort(r.RemoteAddr)
	address := from.Addr().Unmap()
	isProxy := slices.ContainsFunc(settings.Exempt, func(p netip.Prefix) bool { return p.Contains(address) })
	return err == nil && r.TLS == nil && address.IsGlobalUnicast() && !address.IsPrivate() && !isProxy
}

func (n *node) publicURLs() (urls []string) {
	for _, member := range n.census.View(time.Now()).Members {
		urls = append(urls, member.API)
	}
	return append(urls, n.Settings.API.Fallbacks...)
}
