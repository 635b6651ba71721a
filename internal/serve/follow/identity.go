package follow

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"net"
	"net/http/httptrace"
	"strconv"
	"strings"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An Address says where an upstream's follow port is. It is written HOST:PORT for a validator, and else KEY@HOST:PORT or any@HOST:PORT.
type Address struct {
	HostPort string
	// Key is the upstream's node key. If it is zero and IsValidator is false, any will do: no answer of the observer's depends
	// on who its upstream is, but whoever sits between them could then see orders early, or drop them.
	Key unit.Key
	// IsValidator says that the upstream must have the node key of a seat.
	IsValidator bool
}

// ParseAddress reads an Address.
func ParseAddress(text string) (a Address, err error) {
	key, hostPort, hasKey := strings.Cut(text, "@")
	if !hasKey {
		hostPort = text
	} else if key != "any" {
		if err := a.Key.UnmarshalText([]byte(key)); err != nil {
			return a, fmt.Errorf("the key in %q: %w", text, err)
		}
	}
	a.HostPort, a.IsValidator = hostPort, !hasKey
	host, port, _ := net.SplitHostPort(a.HostPort) // both are empty on error
	if _, err := strconv.ParseUint(port, 10, 16); err != nil || host == "" {
		return a, fmt.Errorf("%q is not HOST:PORT or KEY@HOST:PORT", text)
	}
	return a, nil
}

var errNoSeat = errors.New("its key is that of no validator known here")

// check refuses a key that the node at a may not have. The seats are all that the observer knows.
func (a *Address) check(shown unit.Key, seats genesis.Validators) error {
	if a.Key != (unit.Key{}) && a.Key != shown {
		return fmt.Errorf("its key is %v, not %v", shown, a.Key)
	}
	if _, isSeated := seats.Find(shown); a.IsValidator && !isSeated {
		return fmt.Errorf("%w: if its operator confirms the key, write the upstream as %v@%s", errNoSeat, shown, a.HostPort)
	}
	return nil
}

// passesByRetiredKey reports whether the other end of a connection was taken for a validator, and its seat has retired.
// That key may have leaked. Blocks prove themselves and may still come from it, but it must see no order.
func (u *upstream) passesByRetiredKey(state *tls.ConnectionState) bool {
	shown, _ := keyOf(state) // The handshake has required one.
	seats := u.seats()
	seat, isSeated := seats.Find(shown)
	return u.address.Load().IsValidator && isSeated && seats.IsRetired(seat)
}

// unlessRetired returns a context whose call fails with errBehind, and sends nothing, on such a connection.
func (u *upstream) unlessRetired(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if conn, isTLS := got.Conn.(*tls.Conn); isTLS && u.passesByRetiredKey(new(conn.ConnectionState())) {
			cancel(errBehind)
			_ = conn.NetConn().Close()
		}
	}}), cancel
}

// tlsConfig serves both ends. As in package mesh, a certificate is only a wrapper for a node key:
// TLS proves that the other end holds that key, and accept says whether it will do.
func tlsConfig(key ed25519.PrivateKey, accept func(unit.Key) error) (*tls.Config, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("make certificate: %w", err)
	}
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // there is no certificate authority
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			peer, err := keyOf(&state)
			if err != nil {
				return err
			}
			return accept(peer)
		},
	}, nil
}

func keyOf(state *tls.ConnectionState) (unit.Key, error) {
	if state != nil && len(state.PeerCertificates) > 0 {
		if key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
			return unit.Key(key), nil
		}
	}
	return unit.Key{}, errors.New("the other end showed no node key")
}
