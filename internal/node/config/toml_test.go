package config

import (
	"strings"
	"testing"
)

func TestASettingThatComesAgainInAnotherCaseIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		"keep_blocks = 0\nKeep_Blocks = 64":                                  "line 2: Keep_Blocks and keep_blocks",
		"[[prices.sources]]\npreset = 'a'\n[[prices.Sources]]\npreset = 'b'": "line 3: Sources and sources",
		"[[prices.sources]]\nurl = 'a'\n# URL\nURL = 'b'":                    "line 4: URL and url",
		"\n[addresses]\nana = { orders = 'a:1', Orders = 'b:1' }":            "line 3: Orders and orders",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}

func TestASettingInCapitalsAndNamesThatDifferInCaseAreRead(t *testing.T) {
	c, err := Parse([]byte("Keep_Blocks = 64\n[addresses.ana]\norders = 'a:1'\n[addresses.Ana]\norders = 'b:1'"))
	if err != nil || c.KeepBlocks != 64 || len(c.Addresses) != 2 {
		t.Errorf("keep_blocks is %d, with the addresses %v: %v", c.KeepBlocks, c.Addresses, err)
	}
}
