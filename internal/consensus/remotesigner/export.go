package remotesigner

import (
	"crypto/ed25519"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/privval"
)

// ExportKey is a consensus key as CometBFT's priv_validator_key.json, which other signers import.
func ExportKey(key ed25519.PrivateKey) ([]byte, error) {
	secret := cmted25519.PrivKey(key)
	return cmtjson.MarshalIndent(privval.FilePVKey{Address: secret.PubKey().Address(), PubKey: secret.PubKey(), PrivKey: secret}, "", "  ")
}
