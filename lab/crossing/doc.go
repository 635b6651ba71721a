// Package crossing tests the bridge whole: processes of bin/halyard as validators and as custodians' programs,
// and a real EVM node. "make test-bridge" runs it, and go test alone skips it.
package crossing
