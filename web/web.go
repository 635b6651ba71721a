// Package web serves the trading screen, whose source is in this folder, from
// inside the validator's binary. docs/web.md describes it.
//
// "make web" builds the app into dist/app. A binary built without it works all
// the same, and its page says what is missing.
package web

import (
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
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
	files := s.guarded(loadFiles(app))
	mux := http.NewServeMux()
	mux.Handle("/", api)
	mux.Handle("GET /{$}", files)
	mux.Handle("GET /assets/", files)
	mux.HandleFunc("GET /site.json", s.describe)
	if faucet, err := url.Parse(s.Faucet); err == nil && s.Faucet != "" {
		mux.Handle("POST /faucet", &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
			target := *faucet
			r.Out.URL, r.Out.Host = &target, ""
		}})
	}
	return mux
}

func (s Site) describe(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-cache")
	json.NewEncoder(w).Encode(map[string]any{"validators": s.origins(), "faucet": s.Faucet != ""})
}

// origin admits nothing that has a meaning in a content security policy: each
// validator chooses its own URL, and may be a liar.
var origin = regexp.MustCompile(`^(https?://[a-zA-Z0-9.-]{1,253}(:[0-9]{1,5})?)/?$`)

func (s Site) origins() []string {
	origins := []string{}
	for _, address := range s.Validators() {
		if match := origin.FindStringSubmatch(address); match != nil {
			origins = append(origins, match[1])
		}
	}
	return origins
}

// guarded lets the page, which holds a trader's key, run only its own code and
// talk only to validators. No other page may frame it.
func (s Site) guarded(next http.Handler) http.Handler {
	const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; base-uri 'none'; " +
		"form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; connect-src 'self' "
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", policy+strings.Join(s.origins(), " "))
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		next.ServeHTTP(w, r)
	})
}
