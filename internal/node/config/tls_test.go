package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACMENeedsAnAuthorityAndAName(t *testing.T) {
	const directory = "https://ca.invalid/directory"
	for want, a := range map[string]API{
		"https URL of an authority": {ACME: "letsencrypt", PublicURL: "https://a.example"},
		`it is "http://a.example"`:  {ACME: directory, PublicURL: "http://a.example"},
		`it is "https://192.0.2.1"`: {ACME: directory, PublicURL: "https://192.0.2.1"},
		`it is ""`:                  {ACME: directory},
		"takes the place of":        {ACME: directory, PublicURL: "https://a.example", TLSCertificate: "c", TLSKey: "k"},
	} {
		require.ErrorContains(t, a.validateTLS(), want)
	}
	good := API{ACME: directory, PublicURL: "https://A.example.:8443/"}
	require.NoError(t, good.validateTLS())
	require.Equal(t, "a.example", good.ACMEHost())
	require.False(t, Default().API.HasTLS(), "no default may reach an authority")
}
