package inverted

import (
	"fmt"
	"testing"

	"regionsql/internal/sql/types"
)

func TestStoredTokensAreStable(t *testing.T) {
	tokens := Column{}.AppendTokens(nil, types.NewCanonicalJSONB(`{"a": [1.50]}`))
	tokens = Column{Position: 1}.AppendTokens(tokens, types.NewArray([]types.Value{types.NewInt(7)}))
	if actual, expected := fmt.Sprint(tokens), "[7717280052069346762 6335409475530422835 6123832349292689381]"; actual != expected {
		t.Errorf("the tokens are %s, expected %s", actual, expected)
	}
}
