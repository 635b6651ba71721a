// Package web serves the trading screen, whose source is in this folder, from
// inside the validator's binary. docs/trading/screen.md describes it.
//
// "make web" builds the app into dist/app. A binary built without it works all
// the same, and its page says what is missing.
package web

import (
	"embed"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync"
)

//go:embed all:dist
var dist embed.FS

// A Site is what the page needs to know beyond what the API tells it.
type Site struct {
	// Validators gives the public APIs, as URLs, to which the page may fail over.
	Validators func() []string
	// Faucet is the URL of a devnet's faucet, or empty. The validator only
	// passes requests on: it holds no custodian's key.
	Faucet string
	// Bridge is the chain's id and the contract's address, with a colon between, or empty.
	Bridge string
}

// Handler serves the app, and leaves every other request to api.
func Handler(site Site, api http.Handler) http.Handler {
	app, _ := fs.Sub(dist, "dist/app") // the name is valid
	return site.handler(app, api)
}

// Built reports whether the app is in this binary.
func Built() bool {
	_, err := fs.Stat(dist, "dist/app/index.html")
	return err == nil
}

func (s Site) handler(app fs.FS, api http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", api)
	mux.Handle("GET /{$}", s.page(app))
	mux.Handle("GET /assets/", loadAssets(app))
	if faucet, err := url.Parse(s.Faucet); err == nil && s.Faucet != "" {
		mux.Handle("POST /faucet", &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
			target := *faucet
			r.Out.URL, r.Out.Host = &target, ""
		}})
	}
	return mux
}

const notBuilt = `This validator is running, but its binary was built without the trading screen.

Install Node.js 20.19 or later, and then:

    make devnet     to build it all and start a network, or
    make build      to build bin/halyard with the screen inside.

The API on this port works as it is: see docs/api/native.md.
`

// policy lets the page, which holds a trader's key, run only its own code and
// talk only to the validators, which are added at its end. Nothing may frame it.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; base-uri 'none'; " +
	"form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; connect-src 'self' "

// settings is the element of index.html that a validator fills in.
var settings = regexp.MustCompile(`<meta name="site"[^>]*>`)

// page serves index.html. The validators that it may call come in the same
// answer as the policy that allows them, so the two cannot differ.
func (s Site) page(app fs.FS) http.HandlerFunc {
	html, err := fs.ReadFile(app, "index.html")
	if err != nil {
		return func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, notBuilt) }
	}
	return func(w http.ResponseWriter, _ *http.Request) {
		validators, header := strings.Join(s.origins(), " "), w.Header()
		header.Set("Content-Type", "text/html; charset=utf-8")
		header.Set("Content-Security-Policy", policy+validators+" "+socketOrigins.Replace(validators))
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-cache")
		element := fmt.Appendf(nil, `<meta name="site" data-validators="%s" data-faucet="%t"`, validators, s.Faucet != "")
		if s.Bridge != "" {
			element = fmt.Appendf(element, ` data-bridge="%s"`, s.Bridge)
		}
		w.Write(settings.ReplaceAllLiteral(html, append(element, " />"...)))
	}
}

// socketOrigins turns validators' origins into those of their sessions, which the policy must name apart.
var socketOrigins = strings.NewReplacer("http://", "ws://", "https://", "wss://")

// origin admits nothing that has a meaning in HTML or in the policy: each
// validator chooses its own URL, and may be a liar. It is slow to compile, and most commands never need it.
var origin = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^(https?://[a-zA-Z0-9.-]{1,253}(:[0-9]{1,5})?)/?$`)
})

func (s Site) origins() (origins []string) {
	for _, address := range s.Validators() {
		if match := origin().FindStringSubmatch(address); match != nil {
			origins = append(origins, match[1])
		}
	}
	return origins
}
