package trader

import (
	"strings"
	"testing"
)

func TestCheckPayeeRefusesOnlySlips(t *testing.T) {
	const good = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed"
	mistyped := strings.Replace(good, "6053", "6054", 1)
	for text, refused := range map[string]bool{
		good: false, good[2:]: false, good + "/1": false, "bob": false, "bob/1": false,
		mistyped: true, mistyped[2:]: true, mistyped + "/1": true, "0x" + strings.Repeat("0", 40): true,
	} {
		if err := checkPayee(text); (err != nil) != refused {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestCheckDestinationRefusesOnlySlips(t *testing.T) {
	const good = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed"
	for text, refused := range map[string]bool{
		good: false, strings.ToLower(good): false, "0x" + strings.ToUpper(good[2:]): false,
		"bob": false, "IBAN DE89 3704": false, good + " on Base": false, "0x" + strings.Repeat("aB", 32): false,
		strings.Replace(good, "6053", "6054", 1): true, "0x123": true, good + "0": true, "0x" + strings.Repeat("0", 40): true,
	} {
		if err := checkDestination(text); (err != nil) != refused {
			t.Errorf("%s: %v", text, err)
		}
	}
}
