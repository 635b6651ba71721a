package web

import (
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/fstest"
)

var built = fstest.MapFS{"index.html": {Data: []byte(`<meta name="site" data-faucet="true" />`)}, "assets/app-1.js": {Data: []byte("start()")}}

// ask returns the answer of a validator whose API says "api" to everything.
func ask(t *testing.T, site Site, app fs.FS, method, path string) (*http.Response, string) {
	t.Helper()
	site.Validators = func() []string {
		return []string{"https://one.example/", "", "http://127.0.0.1:8081", "https://x; script-src *", "https://*", "https://x y", `https://x"><script>`, "data:"}
	}
	server := httptest.NewServer(site.handler(app, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "api") })))
	defer server.Close()
	request, _ := http.NewRequest(method, server.URL+path, strings.NewReader("request"))
	response, err := server.Client().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return response, string(body)
}

func TestTheAppTakesOnlyItsOwnPaths(t *testing.T) {
	for call, want := range map[string]string{
		"GET /":                              `<meta name="site" data-validators="https://one.example http://127.0.0.1:8081" data-faucet="false" />`,
		"GET /assets/app-1.js":               "start()",
		"GET /assets/other.js":               "404 page not found\n",
		"GET /halyard.v1.Exchange/GetStatus": "api",
		"POST /":                             "api",
		"POST /faucet":                       "api",
	} {
		method, path, _ := strings.Cut(call, " ")
		if _, got := ask(t, Site{}, built, method, path); got != want {
			t.Errorf("%s: got %q, want %q", call, got, want)
		}
	}
}

func TestABinaryWithoutTheAppSaysHowToBuildIt(t *testing.T) {
	response, body := ask(t, Site{}, fstest.MapFS{}, "GET", "/")
	if kind := response.Header.Get("Content-Type"); !strings.Contains(body, "make devnet") || !strings.HasPrefix(kind, "text/plain") {
		t.Errorf("got %q as %q", body, kind)
	}
}

func TestThePageMayTalkOnlyToValidators(t *testing.T) {
	response, _ := ask(t, Site{}, built, "GET", "/")
	const first, last = "default-src 'none'; script-src 'self';", "; connect-src 'self' https://one.example http://127.0.0.1:8081" +
		" wss://one.example ws://127.0.0.1:8081"
	if got := response.Header.Get("Content-Security-Policy"); !strings.HasPrefix(got, first) || !strings.HasSuffix(got, last) {
		t.Errorf("the policy is %q", got)
	}
}

func TestTheFaucetGetsRequestsAtItsOwnPathAlone(t *testing.T) {
	faucet := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		io.WriteString(w, r.URL.String()+" "+string(body))
	}))
	defer faucet.Close()
	if _, got := ask(t, Site{Faucet: faucet.URL + "/fund"}, built, "POST", "/faucet?to=elsewhere"); got != "/fund request" {
		t.Errorf("got %q", got)
	}
}
