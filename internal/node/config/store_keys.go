package config

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/textfile"
)

// readStoreKeys reads a bucket's credentials: our TOML, or the JSON that `aws configure export-credentials` prints.
func readStoreKeys(path string) (coldstore.Keys, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return coldstore.Keys{}, fmt.Errorf("%w: store.credentials: %w", ErrInvalid, err)
	}
	var keys struct {
		Access string `toml:"access_key" json:"AccessKeyId"`
		Secret string `toml:"secret_key" json:"SecretAccessKey"`
		Token  string `toml:"session_token" json:"SessionToken"`
	}
	if json.Unmarshal(textfile.Text(text), &keys) != nil {
		err = DecodeTOML(text, &keys)
	}
	if err != nil || keys.Access == "" || keys.Secret == "" { // The decoder's error could quote the secret.
		const want = "%w: %s must have the two lines access_key = '...' and secret_key = '...', and may have session_token = '...'"
		return coldstore.Keys{}, fmt.Errorf(want, ErrInvalid, path)
	}
	return coldstore.Keys(keys), nil
}
