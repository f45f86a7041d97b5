package schema

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"hash/maphash"
	"strconv"
	"strings"

	"github.com/xdg-go/scram"
)

const (
	verifierScheme     = "SCRAM-SHA-256"
	verifierIterations = 4096
	verifierSaltBytes  = 16
	// maxDerivedIterations bounds the work of MatchesVerifier, for which a client needs no credentials.
	maxDerivedIterations = 1_000_000
)

// costlyDerivation admits one derivation of more than verifierIterations at a time.
var costlyDerivation = make(chan struct{}, 1)

// verifierQueues precede costlyDerivation, so that any number of requests for one verifier take only one turn there.
var (
	verifierQueues    [256]chan struct{}
	verifierQueueSeed = maphash.MakeSeed()
)

func init() {
	for i := range verifierQueues {
		verifierQueues[i] = make(chan struct{}, 1)
	}
}

func findVerifierQueue(verifier string) chan struct{} {
	return verifierQueues[maphash.String(verifierQueueSeed, verifier)%uint64(len(verifierQueues))]
}

func deriveCredentials(password string, factors scram.KeyFactors) scram.StoredCredentials {
	client, err := scram.SHA256.NewClient("", password, "")
	if err != nil {
		// As in PostgreSQL, a password that SASLprep rejects is used unchanged. This call cannot fail.
		client, _ = scram.SHA256.NewClientUnprepped("", password, "")
	}
	credentials, _ := client.GetStoredCredentialsWithError(
		factors) // It fails only in FIPS mode, and then matches nothing.
	return credentials
}

// MatchesVerifier reports whether verifier was made from password. It takes as long for an empty
// verifier, so that timing does not reveal which roles exist. A verifier of more than maxDerivedIterations matches
// nothing, and neither does one whose derivation has to wait beyond the end of ctx.
func MatchesVerifier(ctx context.Context, verifier, password string) bool {
	expected, ok := ParseVerifier(verifier)
	if ok = ok && expected.Iters <= maxDerivedIterations; !ok {
		expected.Iters = verifierIterations
	}
	if expected.Iters > verifierIterations {
		for _, queue := range []chan struct{}{findVerifierQueue(verifier), costlyDerivation} {
			select {
			case queue <- struct{}{}:
				defer func() { <-queue }()
			case <-ctx.Done():
				return false
			}
		}
	}
	return hmac.Equal(deriveCredentials(password, expected.KeyFactors).StoredKey, expected.StoredKey) && ok
}

// NewVerifier returns the Role.Verifier of password, with a random salt.
func NewVerifier(password string) string {
	salt := make([]byte, verifierSaltBytes)
	rand.Read(salt)
	keys := deriveCredentials(password, scram.KeyFactors{Salt: string(salt), Iters: verifierIterations})
	encode := base64.StdEncoding.EncodeToString
	return fmt.Sprintf("%s$%d:%s$%s:%s", verifierScheme, verifierIterations, encode(salt), encode(keys.StoredKey),
		encode(keys.ServerKey))
}

// ParseVerifier decodes a Role.Verifier. ok is false if verifier has another form.
func ParseVerifier(verifier string) (credentials scram.StoredCredentials, ok bool) {
	fields := strings.FieldsFunc(verifier, func(r rune) bool { return r == '$' || r == ':' })
	if len(fields) != 5 || fields[0] != verifierScheme {
		return credentials, false
	}
	iterations, err := strconv.Atoi(fields[1])
	if err != nil || iterations <= 0 {
		return credentials, false
	}
	var decoded [3][]byte
	for i, field := range fields[2:] {
		if decoded[i], err = base64.StdEncoding.DecodeString(field); err != nil {
			return credentials, false
		}
	}
	factors := scram.KeyFactors{Salt: string(decoded[0]), Iters: iterations}
	return scram.StoredCredentials{KeyFactors: factors, StoredKey: decoded[1], ServerKey: decoded[2]}, true
}
