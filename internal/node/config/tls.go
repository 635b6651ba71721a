package config

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"
)

// ACMEFolder is in the home folder, and has the account's key and the certificate that an authority has given.
const ACMEFolder = "acme"

// HasTLS reports whether the API's port speaks TLS.
func (a API) HasTLS() bool { return a.TLSCertificate != "" || a.ACME != "" }

// ACMEHost is the name for which a certificate is ordered. It is empty unless PublicURL is https and has a DNS name.
func (a API) ACMEHost() string {
	public, err := url.Parse(a.PublicURL)
	if err != nil || public.Scheme != "https" {
		return ""
	}
	host := strings.ToLower(strings.TrimSuffix(public.Hostname(), "."))
	if net.ParseIP(host) != nil || !strings.Contains(host, ".") {
		return ""
	}
	return host
}

func (a API) validateTLS() error {
	directory, err := url.Parse(a.ACME)
	switch {
	case (a.TLSCertificate == "") != (a.TLSKey == ""):
		return errors.New("api.tls_certificate and api.tls_key go together")
	case a.ACME == "":
		return nil
	case a.TLSCertificate != "":
		return errors.New("api.acme takes the place of api.tls_certificate and api.tls_key: clear those")
	case err != nil || directory.Scheme != "https" || directory.Host == "":
		return fmt.Errorf("api.acme is %q; it must be the https URL of an authority's directory, as in 'https://acme-v02.api.letsencrypt.org/directory'", a.ACME)
	case a.ACMEHost() == "":
		return fmt.Errorf("api.acme needs an api.public_url that is https and has a DNS name, as in 'https://a.example'; it is %q", a.PublicURL)
	}
	return nil
}
