// Package certs creates and loads the certificates of a cluster.
//
// A certificates directory holds ca.crt, node.crt and node.key. A certificate belongs to a node if
// the cluster's authority signed it for NodeName; its other names are those that clients connect to.
package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// NodeName is the DNS name that every node certificate includes.
const NodeName = "regionsql-node"

const (
	authorityFileName   = "ca.crt"
	certificateFileName = "node.crt"
	keyFileName         = "node.key"
	// reloadInterval is the longest time for which a renewed certificate goes unnoticed.
	reloadInterval = 10 * time.Second
)

// Node holds a node's credentials, and follows changes to their files.
type Node struct {
	directory string

	mutex    sync.Mutex
	current  *credentials
	loadTime time.Time
}

type credentials struct {
	certificate tls.Certificate
	authorities *x509.CertPool
}

// LoadNode loads and verifies the certificates in directory.
func LoadNode(directory string) (*Node, error) {
	loaded, err := loadCredentials(directory)
	if err != nil {
		return nil, fmt.Errorf("certificates in %s: %w (`regionsql cert` creates them)", directory, err)
	}
	return &Node{directory: directory, current: loaded, loadTime: time.Now()}, nil
}

func loadCredentials(directory string) (*credentials, error) {
	authorityPEM, err := os.ReadFile(filepath.Join(directory, authorityFileName))
	if err != nil {
		return nil, err
	}
	c := &credentials{authorities: x509.NewCertPool()}
	if !c.authorities.AppendCertsFromPEM(authorityPEM) {
		return nil, fmt.Errorf("%s holds no PEM certificate", authorityFileName)
	}
	c.certificate, err = loadKeyPair(filepath.Join(directory, certificateFileName),
		filepath.Join(directory, keyFileName))
	if err != nil {
		return nil, err
	}
	chain, err := x509.ParseCertificates(slices.Concat(c.certificate.Certificate...))
	if err != nil {
		return nil, err
	}
	return c, c.verifyNode(chain)
}

func loadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	if info, err := os.Stat(keyPath); err == nil && info.Mode().Perm()&0o007 != 0 {
		return tls.Certificate{}, fmt.Errorf("%s has mode %#o: other users must have no access to it",
			keyPath, info.Mode().Perm())
	}
	return tls.LoadX509KeyPair(certificatePath, keyPath)
}

func (c *credentials) verifyNode(chain []*x509.Certificate) error {
	if len(chain) == 0 {
		return errors.New("the peer presented no certificate")
	}
	intermediates := x509.NewCertPool()
	for _, certificate := range chain[1:] {
		intermediates.AddCert(certificate)
	}
	_, err := chain[0].Verify(x509.VerifyOptions{DNSName: NodeName, Roots: c.authorities, Intermediates: intermediates})
	return err
}

// getCredentials keeps the previous credentials while the files are invalid, as they are halfway
// through being replaced.
func (n *Node) getCredentials() *credentials {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if time.Since(n.loadTime) >= reloadInterval {
		n.loadTime = time.Now()
		if loaded, err := loadCredentials(n.directory); err == nil {
			n.current = loaded
		}
	}
	return n.current
}

// GetExpiry returns when the node certificate in use expires.
func (n *Node) GetExpiry() time.Time { return n.getCredentials().certificate.Leaf.NotAfter }

// ServerConfig returns the configuration for SQL and HTTP clients, who authenticate by password.
func (n *Node) ServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &n.getCredentials().certificate, nil
		},
	}
}

// PeerConfig returns the configuration for both ends of a connection between nodes.
func (n *Node) PeerConfig() *tls.Config {
	config := n.ServerConfig()
	config.MinVersion = tls.VersionTLS13
	config.ServerName = NodeName
	config.SessionTicketsDisabled = true
	config.DynamicRecordSizingDisabled = true
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &n.getCredentials().certificate, nil
	}
	// VerifyConnection replaces the built-in verification on both ends, which could not follow
	// changes to ca.crt.
	config.InsecureSkipVerify, config.ClientAuth = true, tls.RequireAnyClientCert
	config.VerifyConnection = func(state tls.ConnectionState) error {
		return n.getCredentials().verifyNode(state.PeerCertificates)
	}
	return config
}
