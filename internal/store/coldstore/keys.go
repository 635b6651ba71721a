package coldstore

import (
	"sync"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// Keys are a bucket's credentials. Only those of a role, which expire, have a Token.
type Keys struct{ Access, Secret, Token string }

// keyring gives the library the newest keys for each request. While those cannot be read, as when their file is half
// written, it gives the last that could.
type keyring struct {
	reload func() (Keys, error) // or nil

	mu   sync.Mutex
	last Keys
}

func (k *keyring) IsExpired() bool { return k.reload != nil }

func (k *keyring) Retrieve() (credentials.Value, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.reload != nil {
		if keys, err := k.reload(); err == nil {
			k.last = keys
		}
	}
	return credentials.Value{
		AccessKeyID: k.last.Access, SecretAccessKey: k.last.Secret, SessionToken: k.last.Token, SignerType: credentials.SignatureV4,
	}, nil
}

func (k *keyring) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return k.Retrieve()
}
