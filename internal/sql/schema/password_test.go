package schema

import (
	"context"
	"encoding/base64"
	"fmt"
	"testing"

	"github.com/xdg-go/scram"
)

func formatVerifier(password string, iterationCount int) string {
	keys := deriveCredentials(password, scram.KeyFactors{Salt: "salt", Iters: iterationCount})
	encode := base64.StdEncoding.EncodeToString
	return fmt.Sprintf("SCRAM-SHA-256$%d:c2FsdA==$%s:%s", iterationCount, encode(keys.StoredKey), encode(keys.ServerKey))
}

func TestPasswordCheckDoesBoundedWork(t *testing.T) {
	costly := formatVerifier("secret", 2*verifierIterations)
	if !MatchesVerifier(t.Context(), costly, "secret") || MatchesVerifier(t.Context(), costly, "wrong") {
		t.Error("a verifier above the default iteration count must match exactly its password")
	}
	if MatchesVerifier(t.Context(), formatVerifier("secret", maxDerivedIterations+1), "secret") {
		t.Error("a key was derived with more than maxDerivedIterations")
	}

	costlyDerivation <- struct{}{}
	defer func() { <-costlyDerivation }()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if MatchesVerifier(ctx, costly, "secret") {
		t.Error("two costly derivations ran at once")
	}
	if !MatchesVerifier(t.Context(), NewVerifier("secret"), "secret") {
		t.Error("a default verifier did not match beside a costly derivation")
	}
}

func TestRequestsForOneVerifierTakeOneTurn(t *testing.T) {
	flooded, other := formatVerifier("secret", 2*verifierIterations), ""
	for count := 1; other == "" || findVerifierQueue(other) == findVerifierQueue(flooded); count++ {
		other = formatVerifier("secret", 2*verifierIterations+count)
	}
	findVerifierQueue(flooded) <- struct{}{} // An earlier request has the turn of flooded.
	defer func() { <-findVerifierQueue(flooded) }()
	ctx, cancel := context.WithCancel(t.Context())
	isMatch := make(chan bool)
	go func() { isMatch <- MatchesVerifier(ctx, flooded, "secret") }()
	if !MatchesVerifier(t.Context(), other, "secret") {
		t.Error("a verifier did not match while requests for another one waited")
	}
	if cancel(); <-isMatch {
		t.Error("a second request for one verifier competed with those for others")
	}
}
