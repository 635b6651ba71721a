package liar

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// seatsFile in a validator's home lists every seat that its network will have, so that a liar knows its own and its peers' from the start.
const seatsFile = "all-seats.json"

// Foretell writes that list.
func Foretell(home string, seats genesis.Validators) error {
	text, err := json.Marshal(seats)
	return errors.Join(err, os.WriteFile(filepath.Join(home, seatsFile), text, 0o600))
}

func (l *liar) loadSeats() error {
	text, err := os.ReadFile(filepath.Join(l.home.Dir, seatsFile))
	if errors.Is(err, fs.ErrNotExist) {
		l.allSeats = l.genesis.Validators
		return nil
	} else if err == nil {
		err = json.Unmarshal(text, &l.allSeats)
	}
	self, _ := l.allSeats.Find(signature.KeyOf(l.home.Key))
	l.self = int(self)
	return err
}

// seatsAt gives each seat's power at a height, as far as this validator's ledger knows.
func (l *liar) seatsAt(height unit.Height) genesis.Validators {
	if head := l.head.Load(); head != nil {
		return head.Load().State.Charters().SeatsAt(height)
	}
	return l.genesis.Validators
}

// seats is seatsAt for the next block.
func (l *liar) seats() genesis.Validators {
	if head := l.head.Load(); head != nil {
		return l.seatsAt(head.Load().Height + 1)
	}
	return l.genesis.Validators
}
