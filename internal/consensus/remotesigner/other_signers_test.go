package remotesigner

import (
	"bytes"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/protoio"
	"github.com/cometbft/cometbft/p2p/conn"
	"github.com/cometbft/cometbft/privval"
	privvalproto "github.com/cometbft/cometbft/proto/tendermint/privval"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

func TestCometBFTLoadsAnExportedKey(t *testing.T) {
	text, err := ExportKey(consensusKey)
	path := filepath.Join(t.TempDir(), "key.json")
	if err := errors.Join(err, os.WriteFile(path, text, 0o600)); err != nil {
		t.Fatal(err)
	}
	if loaded := privval.LoadFilePVEmptyState(path, ""); !bytes.Equal(loaded.Key.PrivKey.Bytes(), consensusKey) {
		t.Error("it loads another key")
	}
}

func TestASignerThatHangsUpOnAVoteHasRefusedIt(t *testing.T) {
	p := newPair(t)
	link := p.listen()
	network, place, _ := ParseAddress(p.link.Address)
	raw, err := net.Dial(network, place)
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		defer raw.Close()
		c, err := conn.MakeSecretConnection(raw, cmted25519.PrivKey(consensusKey))
		key := types.NewMockPVWithParams(cmted25519.PrivKey(consensusKey), false, false)
		for err == nil {
			var request privvalproto.Message
			if _, err := protoio.NewDelimitedReader(c, maxRequestBytes).ReadMsg(&request); err != nil || request.GetSignVoteRequest() != nil {
				return
			}
			response, _ := privval.DefaultValidationRequestHandler(key, request, "test")
			_, err = protoio.NewDelimitedWriter(c).WriteMsg(&response)
		}
	}()
	p.await("the signer", link.Connected)
	for height := range int64(2) { // the second is asked for while the signer is away
		if err := link.SignVote(prevote(height+1, 'a')); !errors.Is(err, signrecord.ErrRefused) {
			t.Errorf("height %d: %v", height+1, err)
		}
	}
	stop := p.serve()
	p.await("a signature", func() bool { return link.SignVote(prevote(3, 'a')) == nil })
	stop()
	p.await("the signer to be missed", func() bool { return !link.Connected() })
	if err := link.SignVote(prevote(4, 'a')); err != errAway {
		t.Errorf("with no signer, after a signature: %v", err)
	}
}
