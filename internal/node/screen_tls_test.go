package node

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheScreenDoesNotCrossTheInternetInTheClear(t *testing.T) {
	n := new(node)
	n.Settings.API.Exempt = []netip.Prefix{netip.MustParsePrefix("198.51.100.0/24")}
	request := func(url, from string) *http.Request {
		r := httptest.NewRequest(http.MethodGet, url, nil)
		r.RemoteAddr = from
		return r
	}
	for from, want := range map[string]bool{
		"203.0.113.5:1": true, "[2001:db8::1]:1": true, "[::ffff:203.0.113.5]:1": true,
		"127.0.0.1:1": false, "[::1]:1": false, "10.0.0.2:1": false, "198.51.100.7:1": false,
	} {
		require.Equal(t, want, crossesInternetInClear(request("http://a.example/", from), &n.Settings.API), from)
		require.False(t, crossesInternetInClear(request("https://a.example/", from), &n.Settings.API), from)
	}
	for path, want := range map[string]int{"/": http.StatusForbidden, "/info": http.StatusNotFound} {
		w := httptest.NewRecorder()
		n.withScreen(http.NotFoundHandler()).ServeHTTP(w, request("http://a.example"+path, "203.0.113.5:1"))
		require.Equal(t, want, w.Code, path)
	}
}
