package localcluster

import (
	"path/filepath"
	"time"

	"regionsql/internal/certs"
)

const certificateLifetime = 365 * 24 * time.Hour

// createCertificates returns a directory with an authority and one certificate, which all nodes share.
func (c *Cluster) createCertificates() (directory string, err error) {
	directory = filepath.Join(c.directory, "certs")
	authorityKeyPath := filepath.Join(c.directory, "ca.key")
	if err := certs.CreateAuthority(directory, authorityKeyPath, certificateLifetime); err != nil {
		return "", err
	}
	return directory, certs.CreateNode(directory, authorityKeyPath, []string{"127.0.0.1"}, certificateLifetime/2)
}

// getSecurityFlag returns the flag of `regionsql start` and `regionsql init` that selects TLS or plain TCP.
func (s *state) getSecurityFlag() string {
	if s.CertificatesDirectory == "" {
		return "--insecure"
	}
	return "--certs-dir=" + s.CertificatesDirectory
}

func (s *state) getHTTPScheme() string {
	if s.CertificatesDirectory == "" {
		return "http"
	}
	return "https"
}
