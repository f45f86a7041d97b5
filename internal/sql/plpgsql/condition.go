package plpgsql

import (
	_ "embed"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// conditionList has a SQLSTATE and its condition name on each line, as in appendix A of PostgreSQL's manual.
//
//go:embed conditions.txt
var conditionList string

var getConditionCodes = sync.OnceValue(func() map[string][]string {
	codes := map[string][]string{}
	for line := range strings.Lines(conditionList) {
		code, name, _ := strings.Cut(strings.TrimSpace(line), " ")
		codes[name] = append(codes[name], code)
	}
	return codes
})

// FindCondition returns the SQLSTATEs of the condition name. A few names have two.
func FindCondition(name string) ([]string, error) {
	if codes := getConditionCodes()[name]; codes != nil {
		return codes, nil
	}
	return nil, pgerror.New(pgerrcode.UndefinedObject, `unrecognized exception condition "%s"`, name)
}

var statePattern = regexp.MustCompile(`^[0-9A-Z]{5}$`)

// IsSQLState reports whether text has the form of a SQLSTATE.
func IsSQLState(text string) bool { return statePattern.MatchString(text) }

// Matches reports whether h handles the SQLSTATE code. A code that ends in 000 stands for its class.
func (h *Handler) Matches(code string) bool {
	return slices.ContainsFunc(h.Codes, func(handled string) bool {
		if handled == "" {
			return code != pgerrcode.QueryCanceled && code != pgerrcode.AssertFailure
		}
		return handled == code || handled == code[:2]+"000"
	})
}
