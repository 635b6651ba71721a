package mesh

import (
	"crypto/ed25519"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPeerHearsAStrangersNewsOnlyWhileItWantsAny(t *testing.T) {
	founder, founderKey, _ := ed25519.GenerateKey(nil)
	later, laterKey, _ := ed25519.GenerateKey(nil)
	listen := func(cfg Config) *Mesh {
		cfg.Listen = "127.0.0.1:0"
		m, err := Listen(cfg)
		require.NoError(t, err)
		t.Cleanup(func() { m.Close() })
		return m
	}
	var isInDoubt atomic.Bool
	heard := make(chan string, 2)
	wiped := listen(Config{Key: founderKey, Keys: []ed25519.PublicKey{founder}, Addresses: []string{""}})
	wiped.HandleNews(Listener{
		Question: func() []byte { return map[bool][]byte{true: []byte("who sits?")}[isInDoubt.Load()] },
		Hear:     func(answer []byte) { heard <- string(answer) },
	})
	wiped.Start()
	teller := listen(Config{Self: 1, Key: laterKey, Keys: []ed25519.PublicKey{founder, later}, Addresses: []string{wiped.Addr().String(), ""}})
	answers := 0
	teller.HandleEnquiries(func(question []byte) []byte { answers++; return append(question, " we do"...) })

	_ = teller.link(0).tell() // The peer hangs up.
	require.Zero(t, answers)
	isInDoubt.Store(true)
	require.NoError(t, teller.link(0).tell())
	select {
	case answer := <-heard:
		require.Equal(t, "who sits? we do", answer)
	case <-time.After(time.Minute):
		t.Fatal("no news came")
	}
}

func TestStrangersGetFewPlacesAndEachHostOnlyOne(t *testing.T) {
	d := newsDesk{hosts: map[string]bool{}}
	var admitted string
	for _, host := range []string{"a", "a", "b", "c", "d", "e"} {
		if d.admit(host) {
			admitted += host
		}
	}
	require.Equal(t, "abcd", admitted)
	d.dismiss("a")
	require.True(t, d.admit("e"))
}

func TestAStrangersEnquiryGetsOnlyWhatIsMeantForStrangers(t *testing.T) {
	own, ownKey, _ := ed25519.GenerateKey(nil)
	peer, peerKey, _ := ed25519.GenerateKey(nil)
	_, strangerKey, _ := ed25519.GenerateKey(nil)
	for _, want := range []string{"", "for anyone"} {
		m, err := Listen(Config{Listen: "127.0.0.1:0", Key: ownKey, Keys: []ed25519.PublicKey{own, peer}, Addresses: []string{"", ""}})
		require.NoError(t, err)
		t.Cleanup(func() { m.Close() })
		m.HandleEnquiries(func([]byte) []byte { return []byte("for peers") })
		if want != "" {
			m.HandleStrangers(func([]byte) []byte { return []byte(want) })
		}
		m.Start()
		ask := func(key ed25519.PrivateKey) string {
			answer, _ := Enquire(t.Context(), Config{Key: key}, m.Addr().String(), []byte("?")) // A refusal is a hang-up.
			return string(answer)
		}
		m.strangers.join("127.0.0.1") // Another stranger at that host is being answered.
		require.Empty(t, ask(strangerKey))
		require.Equal(t, "for peers", ask(peerKey))
		m.strangers.leave("127.0.0.1")
		require.Equal(t, want, ask(strangerKey))
	}
}
