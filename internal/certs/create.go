package certs

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"time"
)

// backdating keeps a new certificate valid on machines whose clocks are behind.
const backdating = time.Hour

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)

// CreateAuthority writes ca.crt to directory and its key to keyPath. It overwrites neither.
func CreateAuthority(directory, keyPath string, lifetime time.Duration) error {
	template, err := newTemplate("regionsql certificate authority", lifetime)
	if err != nil {
		return err
	}
	template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
	return createKeyPair(filepath.Join(directory, authorityFileName), keyPath, func(key crypto.Signer) ([]byte, error) {
		return x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	})
}

// CreateNode writes node.crt and node.key to directory, which holds ca.crt. hosts are the names
// and IP addresses that clients use. It overwrites neither file.
func CreateNode(directory, authorityKeyPath string, hosts []string, lifetime time.Duration) error {
	names := &x509.Certificate{DNSNames: []string{NodeName}}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			names.IPAddresses = append(names.IPAddresses, address)
		} else if hostNamePattern.MatchString(host) {
			names.DNSNames = append(names.DNSNames, host)
		} else {
			return fmt.Errorf("%q is neither a host name nor an IP address", host)
		}
	}
	return createKeyPair(filepath.Join(directory, certificateFileName), filepath.Join(directory, keyFileName),
		func(key crypto.Signer) ([]byte, error) {
			names.PublicKey = key.Public()
			return signNodeCertificate(directory, authorityKeyPath, names, lifetime)
		})
}

// RenewNode replaces node.crt with a certificate for the same key and names.
func RenewNode(directory, authorityKeyPath string, lifetime time.Duration) error {
	path := filepath.Join(directory, certificateFileName)
	previous, err := loadKeyPair(path, filepath.Join(directory, keyFileName))
	if err != nil {
		return err
	}
	certificate, err := signNodeCertificate(directory, authorityKeyPath, previous.Leaf, lifetime)
	if err != nil {
		return err
	}
	return writePEM(path, "CERTIFICATE", certificate, 0o644)
}

func newTemplate(commonName string, lifetime time.Duration) (*x509.Certificate, error) {
	if lifetime <= 0 {
		return nil, fmt.Errorf("certificate lifetime %v must be positive", lifetime)
	}
	return &x509.Certificate{Subject: pkix.Name{CommonName: commonName}, BasicConstraintsValid: true,
		NotBefore: time.Now().Add(-backdating), NotAfter: time.Now().Add(lifetime)}, nil
}

// signNodeCertificate issues a certificate for the names and the public key of subject.
func signNodeCertificate(
	directory, authorityKeyPath string, subject *x509.Certificate, lifetime time.Duration,
) ([]byte, error) {
	authority, err := loadKeyPair(filepath.Join(directory, authorityFileName), authorityKeyPath)
	if err != nil {
		return nil, fmt.Errorf("load the certificate authority: %w", err)
	}
	template, err := newTemplate(NodeName, lifetime)
	if err != nil {
		return nil, err
	}
	if template.NotAfter.After(authority.Leaf.NotAfter) {
		return nil, fmt.Errorf("a lifetime of %v ends after the certificate authority expires, on %s",
			lifetime, authority.Leaf.NotAfter.Format(time.DateOnly))
	}
	template.DNSNames, template.IPAddresses = subject.DNSNames, subject.IPAddresses
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	return x509.CreateCertificate(rand.Reader, template, authority.Leaf, subject.PublicKey, authority.PrivateKey)
}

// createKeyPair writes a new key, and the certificate that issue returns for it.
func createKeyPair(certificatePath, keyPath string, issue func(crypto.Signer) ([]byte, error)) error {
	for _, path := range []string{certificatePath, keyPath} {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s already exists", path)
		}
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	certificate, err := issue(key)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := writePEM(keyPath, "PRIVATE KEY", encodedKey, 0o600); err != nil {
		return err
	}
	return writePEM(certificatePath, "CERTIFICATE", certificate, 0o644)
}

// writePEM replaces the file at path atomically.
func writePEM(path, blockType string, data []byte, mode os.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".new-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	err = errors.Join(pem.Encode(file, &pem.Block{Type: blockType, Bytes: data}), file.Chmod(mode),
		file.Sync(), file.Close())
	if err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
