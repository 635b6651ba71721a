package engine

import (
	"crypto/ed25519"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

// An operator who has kept only the keys enrols again, and puts them in the place of the new ones.
func TestANewRecordVouchesOnlyForTheKeyThatItWasMadeFor(t *testing.T) {
	for madeFor, wantLost := range []bool{false, true} {
		cfg := testConfig(t.TempDir(), 0, []string{""})
		cfg.Record = filepath.Join(cfg.Dir, lastSignatureFile)
		cfg.Logger = slog.New(slog.DiscardHandler)
		if err := signrecord.CreateFor(cfg.Record, testKey(madeFor).Public().(ed25519.PublicKey)); err != nil {
			t.Fatal(err)
		}
		s, err := openSigner(cfg, 0, signerNeeds{})
		if err != nil {
			t.Fatal(err)
		}
		lost, forgot := s.record.Loss != nil, s.record.Record().ForgotTo == signrecord.Unknown
		if lost != wantLost || forgot != wantLost {
			t.Errorf("validator 0 with a record made for validator %d: the loss is %v, and the record %+v", madeFor, s.record.Loss, s.record.Record())
		}
	}
}
