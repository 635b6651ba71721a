package mesh

import (
	"crypto/ed25519"
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStrangerThatNeverAsksOrNeverReadsHoldsUpNoOtherHost(t *testing.T) {
	own, ownKey, _ := ed25519.GenerateKey(nil)
	_, strangerKey, _ := ed25519.GenerateKey(nil)
	m, err := Listen(Config{Listen: "127.0.0.1:0", Key: ownKey, Keys: []ed25519.PublicKey{own}, Addresses: []string{""}})
	require.NoError(t, err)
	t.Cleanup(func() { m.Close() })
	answered := make(chan struct{}, 1)
	m.HandleStrangers(func(question []byte) []byte {
		if string(question) != "much" {
			return []byte("for anyone")
		}
		answered <- struct{}{}
		return make([]byte, 32<<20) // more than the sockets hold
	})
	m.Start()

	id, err := newIdentity(Config{Key: strangerKey})
	require.NoError(t, err)
	dial := func() *tls.Conn {
		dialer := tls.Dialer{Config: id.ofEnquiries().withAnyone(), NetDialer: &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}}
		conn, err := dialer.DialContext(t.Context(), "tcp", m.Addr().String())
		if err != nil {
			t.Skipf("this system has no second address on its loopback: %v", err)
		}
		t.Cleanup(func() { _ = conn.(*tls.Conn).NetConn().Close() })
		return conn.(*tls.Conn)
	}
	deaf := dial()
	_, err = deaf.Write([]byte("much"))
	require.NoError(t, err)
	require.NoError(t, deaf.CloseWrite())
	<-answered
	dial() // and says nothing

	answer, err := Enquire(t.Context(), Config{Key: strangerKey}, m.Addr().String(), []byte("?"))
	require.NoError(t, err)
	require.Equal(t, "for anyone", string(answer))
}
