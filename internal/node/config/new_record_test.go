package config

import (
	"crypto/ed25519"
	"path/filepath"
	"testing"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

func TestTheRecordOfANewKeyNamesThatKey(t *testing.T) {
	dir, key := t.TempDir(), NewKey()
	if err := writeNewConsensusKey(dir, key); err != nil {
		t.Fatal(err)
	}
	lossWith := func(key ed25519.PrivateKey) error {
		record, err := signrecord.Read(filepath.Join(dir, signrecord.FileName), "test")
		if err != nil {
			t.Fatal(err)
		}
		if err := record.UseWith(key.Public().(ed25519.PublicKey), signrecord.Node); err != nil {
			t.Fatal(err)
		}
		return record.Loss
	}
	if loss := lossWith(key); loss != nil {
		t.Errorf("the key's own record is lost: %v", loss)
	}
	if lossWith(NewKey()) == nil {
		t.Error("the record was believed for another key")
	}
}
