package main

import (
	"errors"
	"math"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"regionsql/internal/certs"
)

// rootPasswordVariable is an environment variable, since other users can read a process's arguments.
const rootPasswordVariable = "REGIONSQL_ROOT_PASSWORD"

func addURLFlag(flags *pflag.FlagSet, url *string) {
	flags.StringVar(url, "url", "postgres://root@127.0.0.1:5432/defaultdb",
		"SQL URL of any node; PGPASSWORD and the other libpq variables apply")
}

// securityFlags require a choice between certificates and plain text.
type securityFlags struct {
	certsDirectory string
	isInsecure     bool
}

func (f *securityFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.certsDirectory, "certs-dir", "", "directory of ca.crt, node.crt and node.key")
	command.Flags().BoolVar(&f.isInsecure, "insecure", false,
		"use no TLS: whoever can reach a node controls the cluster")
	command.MarkFlagsMutuallyExclusive("certs-dir", "insecure")
}

// loadCertificates returns nil with --insecure.
func (f *securityFlags) loadCertificates() (*certs.Node, error) {
	if f.isInsecure {
		return nil, nil
	}
	if f.certsDirectory == "" {
		return nil, errors.New("pass --certs-dir (see regionsql cert), or --insecure to run without TLS")
	}
	return certs.LoadNode(f.certsDirectory)
}

// byteSize is a flag value such as 512MiB or 2GB.
type byteSize int64

func (s *byteSize) Type() string   { return "size" }
func (s *byteSize) String() string { return humanize.IBytes(uint64(*s)) }

func (s *byteSize) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || size > math.MaxInt64 {
		return errors.New("expected a size such as 512MiB or 2GB")
	}
	*s = byteSize(size)
	return nil
}
