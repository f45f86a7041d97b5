package regex

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

func TestPreferencesChooseExtentAndGroups(t *testing.T) {
	for _, test := range []struct{ pattern, text, expected string }{
		{`(.*?)(\d+)`, "key123", "[{0 4} {0 3} {3 4}]"},
		{`\s*<.*?>`, "<p> <q>!", "[{0 7}]"},
		{`(a|ab)(c|bcd)?`, "abcd", "[{0 4} {0 1} {1 4}]"},
		{`(a*)*(b)?`, "c", "[{0 0} {0 0} {-1 -1}]"},
		{`(a+?)*b`, "xaaab", "[{1 5} {3 4}]"},
		{`\ycaf\y`, "café caf", "[{6 9}]"},
	} {
		pattern := pgerror.Must(Compile(test.pattern, "", Unicode))
		match := pgerror.Must(pattern.Find(t.Context(), test.text, 0))
		groups := pgerror.Must(pattern.FindGroups(t.Context(), test.text, match))
		if actual := fmt.Sprint(groups); actual != test.expected {
			t.Errorf("%q in %q matched %s, expected %s", test.pattern, test.text, actual, test.expected)
		}
	}
}

// Unlike the differential fuzzer, this reuses each pattern and so its cached transitions.
func TestCachedTransitionsAgreeWithSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	join := func(maxCount int, parts []string) (text string) {
		for range random.IntN(maxCount + 1) {
			text += parts[random.IntN(len(parts))]
		}
		return text
	}
	pieces := strings.Fields(`a b . a* [^a]+ (a|b\n)? \s ^ $ \A \Z \m \M \y \Y | a.{8}`)
	for range 1000 {
		source, flags := join(5, pieces), join(1, []string{"n", "w"})
		pattern := pgerror.Must(Compile(source, flags, Unicode))
		for range 100 {
			text := join(12, strings.Split("aaaaaabbbb   \n\n\né", ""))
			expected := pgerror.Must(pattern.Find(t.Context(), text, 0)) != NoMatch
			if actual := pgerror.Must(pattern.HasMatch(t.Context(), text)); actual != expected {
				t.Fatalf("HasMatch of %q with flags %q in %q is %t, expected %t", source, flags, text, actual, expected)
			}
		}
	}
}

func TestCancellationEndsLongSearches(t *testing.T) {
	cause := errors.New("statement timeout")
	ctx, cancel := context.WithCancelCause(t.Context())
	cancel(cause)
	pattern, text := pgerror.Must(Compile(`(a*b|a)*$`, "", Unicode)), strings.Repeat("a", 1<<20)
	_, findErr := pattern.Find(ctx, text, 0)
	_, matchErr := pattern.HasMatch(ctx, "é"+text) // Cached transitions on ASCII need no check.
	if findErr != cause || matchErr != cause {
		// Without cancellation, FindGroups would take quadratic time.
		t.Fatalf("Find and HasMatch returned %v and %v, expected %v", findErr, matchErr, cause)
	}
	if _, err := pattern.FindGroups(ctx, text, Span{0, len(text)}); err != cause {
		t.Errorf("FindGroups returned %v, expected %v", err, cause)
	}
}

func TestHugePatternsAreRefused(t *testing.T) {
	for _, pattern := range []string{
		"((a{255}){255}){255}", "(((){255}){255}){255}", strings.Repeat("(", 5000) + strings.Repeat(")", 5000),
	} {
		if _, err := Compile(pattern, "", Unicode); pgerror.GetCode(err) != pgerrcode.InvalidRegularExpression {
			t.Errorf("compiling %.30q returned %v, expected 2201B", pattern, err)
		}
	}
}

func BenchmarkHasMatch(b *testing.B) {
	const text = "Order 48213 for someone.else@example.com was shipped on 2024-05-06 from the warehouse"
	for name, source := range map[string]string{
		"literal": "warehouse", "anchored": `^Order [0-9]+ `,
		"email": `[a-z.]+@[a-z]+\.(com|org)`, "absent": `(?i)refund`,
	} {
		pattern, standard := pgerror.Must(Compile(source, "", Unicode)), regexp.MustCompile(source)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				pgerror.Must(pattern.HasMatch(b.Context(), text))
			}
		})
		b.Run(name+"/regexp", func(b *testing.B) {
			for b.Loop() {
				standard.MatchString(text)
			}
		})
	}
}
