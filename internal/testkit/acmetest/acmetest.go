// Package acmetest is an ACME authority on loopback, for one name. It checks the tls-alpn-01 challenge as a real one would,
// but at an address that it is given, and it checks no signature.
package acmetest

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/acme"
)

// Host is the name that the authority certifies. No resolver knows it.
const Host = "node.halyard.invalid"

const token = "token"

// Life is that of every certificate.
const Life = 90 * 24 * time.Hour

// An Authority serves its directory at /directory.
type Authority struct {
	*httptest.Server
	Root *x509.Certificate

	t   *testing.T
	key *ecdsa.PrivateKey

	mu         sync.Mutex
	callsBack  string
	age        time.Duration
	thumbprint string
	status     string // of the authorization
	orders     int
	issued     []byte
}

// Start returns an authority that looks for Host at an address. Its first certificate is already of that age, and later ones are new.
func Start(t *testing.T, address string, age time.Duration) *Authority {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	root := &x509.Certificate{
		Subject: pkix.Name{CommonName: "acmetest"}, NotAfter: time.Now().Add(2 * Life),
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	der, err := x509.CreateCertificate(rand.Reader, root, root, key.Public(), key)
	require.NoError(t, err)
	a := &Authority{t: t, key: key, callsBack: address, age: age}
	a.Root, err = x509.ParseCertificate(der)
	require.NoError(t, err)
	a.Server = httptest.NewUnstartedServer(http.HandlerFunc(a.serve))
	a.Config.ErrorLog = log.New(io.Discard, "", 0)
	a.StartTLS()
	t.Cleanup(a.Close)
	return a
}

// Orders is how many certificates have been asked for.
func (a *Authority) Orders() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.orders
}

type object = map[string]any

func (a *Authority) serve(w http.ResponseWriter, r *http.Request) {
	a.mu.Lock()
	defer a.mu.Unlock()
	var request struct{ Protected, Payload string }
	_ = json.NewDecoder(r.Body).Decode(&request) // Only a POST has one.
	reply := func(status int, location string, body object) {
		w.Header().Set("Location", a.URL+location)
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(body)
	}
	w.Header().Set("Replay-Nonce", rand.Text())
	switch r.URL.Path {
	case "/directory", "/nonce":
		reply(http.StatusOK, "", object{"newNonce": a.URL + "/nonce", "newAccount": a.URL + "/account", "newOrder": a.URL + "/new-order"})
	case "/account":
		var header struct{ JWK json.RawMessage } // in the very form that a thumbprint hashes
		assert.NoError(a.t, json.Unmarshal(a.decode(request.Protected), &header))
		sum := sha256.Sum256(header.JWK)
		a.thumbprint = base64.RawURLEncoding.EncodeToString(sum[:])
		reply(http.StatusCreated, "/account", object{"status": acme.StatusValid})
	case "/new-order":
		a.orders, a.status, a.issued = a.orders+1, acme.StatusPending, nil
		reply(http.StatusCreated, "/order", a.order())
	case "/authorization":
		reply(http.StatusOK, "", object{"status": a.status, "identifier": object{"type": "dns", "value": Host}, "challenges": []object{a.challenge()}})
	case "/challenge":
		if a.status = acme.StatusInvalid; a.isAnswered() {
			a.status = acme.StatusValid
		}
		reply(http.StatusOK, "", a.challenge())
	case "/finalize":
		a.issue(a.decode(request.Payload))
		fallthrough
	case "/order":
		reply(http.StatusOK, "/order", a.order())
	case "/certificate":
		_ = pem.Encode(w, &pem.Block{Type: "CERTIFICATE", Bytes: a.issued})
	}
}

func (a *Authority) decode(text string) []byte {
	raw, err := base64.RawURLEncoding.DecodeString(text)
	assert.NoError(a.t, err)
	return raw
}

func (a *Authority) challenge() object {
	return object{"type": "tls-alpn-01", "url": a.URL + "/challenge", "token": token, "status": a.status}
}

func (a *Authority) order() object {
	status := a.status
	if status == acme.StatusValid && a.issued == nil {
		status = acme.StatusReady
	}
	return object{"status": status, "authorizations": []string{a.URL + "/authorization"}, "finalize": a.URL + "/finalize", "certificate": a.URL + "/certificate"}
}

func (a *Authority) isAnswered() bool {
	conn, err := tls.Dial("tcp", a.callsBack, &tls.Config{ServerName: Host, NextProtos: []string{acme.ALPNProto}, InsecureSkipVerify: true})
	if err != nil {
		return false
	}
	defer conn.Close()
	state, want := conn.ConnectionState(), sha256.Sum256([]byte(token+"."+a.thumbprint))
	hasProof := slices.ContainsFunc(state.PeerCertificates[0].Extensions, func(e pkix.Extension) bool { return bytes.HasSuffix(e.Value, want[:]) })
	return hasProof && state.NegotiatedProtocol == acme.ALPNProto
}

func (a *Authority) issue(payload []byte) {
	var finalize struct{ CSR string }
	assert.NoError(a.t, json.Unmarshal(payload, &finalize))
	request, err := x509.ParseCertificateRequest(a.decode(finalize.CSR))
	if !assert.NoError(a.t, err) || !assert.Equal(a.t, acme.StatusValid, a.status) || !assert.Equal(a.t, []string{Host}, request.DNSNames) {
		return
	}
	from := time.Now().Add(-a.age - time.Minute)
	a.age = 0
	a.issued, err = x509.CreateCertificate(rand.Reader, &x509.Certificate{DNSNames: request.DNSNames, NotBefore: from, NotAfter: from.Add(Life)}, a.Root, request.PublicKey, a.key)
	assert.NoError(a.t, err)
}
