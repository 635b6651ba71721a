package config

import (
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// FuzzParse checks that a valid config is still valid once written out and read again.
func FuzzParse(f *testing.F) {
	g, configs := network()
	g.Validators = append(g.Validators, make([]genesis.Validator, len(configs))...)
	text, err := toml.Marshal(configs[0])
	if err != nil {
		f.Fatal(err)
	}
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		c, err := Parse(text)
		if err != nil || c.Validate(g) != nil {
			return
		}
		if text, err = toml.Marshal(c); err == nil {
			if c, err = Parse(text); err == nil {
				err = c.Validate(g)
			}
		}
		if err != nil {
			t.Errorf("%s: %v", text, err)
		}
	})
}
