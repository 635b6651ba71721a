package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
)

func TestAStoreThatCannotWorkIsNamedAtTheStart(t *testing.T) {
	g := testkit.Genesis(1, 1)
	for settings, want := range map[string]string{
		"store.location = '/mnt/cold'":                                                   "",
		"store = {location = 'https://s3.example/b/p', credentials = 'c'}":               "",
		"store.location = 'https://s3.example/b'":                                        "store.credentials",
		"store = {location = 's3://b/p', credentials = 'c'}":                             "https://HOST/BUCKET",
		"store = {location = 'https://s3.example', credentials = 'c'}":                   "https://HOST/BUCKET",
		"store = {location = 'https://me:secret@s3.example/b', credentials = 'c'}":       "must not hold credentials",
		"store = {location = '/mnt/cold', local_blocks = 1}":                             "store.local_blocks",
		"keep_blocks = 100000000\nstore = {location = '/mnt/cold', local_blocks = 9999}": "keep_blocks must be 0",
	} {
		c, err := Parse([]byte(settings))
		if err == nil {
			err = c.validateStore(g)
		}
		if (err == nil) != (want == "") || err != nil && (!strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret")) {
			t.Errorf("%s gives %v, and should name %q", settings, err, want)
		}
	}
}

func TestCredentialsLoadAsEditorsSaveThemAndAreNeverQuoted(t *testing.T) {
	s := Store{Location: "https://s3.example/b", Credentials: filepath.Join(t.TempDir(), "c")}
	for text, isGood := range map[string]bool{
		"\ufeffaccess_key = 'a'\r\nsecret_key = 'hush'\r\n": true,
		"access_key = 'a'\nsecret_key = hush\n":             false,
		"access_key = 'a'\n":                                false,
	} {
		if err := os.WriteFile(s.Credentials, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := s.Backend(); (err == nil) != isGood || err != nil && strings.Contains(err.Error(), "hush") {
			t.Errorf("%q gives %v", text, err)
		}
	}
}
