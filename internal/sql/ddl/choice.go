package ddl

import (
	"regionsql/internal/base/pgerror"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/sql/schema"
)

// choose returns a value that is not a function of the catalog. A second run of the statement gets
// the values of the first, so it builds the same descriptors.
func choose[T schema.OID | int64 | string](s *statement, generate func() T) T {
	s.choiceCount++
	if s.choiceCount > len(s.choices) {
		s.choices = append(s.choices, generate())
	}
	value, ok := s.choices[s.choiceCount-1].(T)
	if !ok {
		pgerror.Raise(errConcurrentChange)
	}
	return value
}

func encodeChoices(choices []any) []*jobspb.Choice {
	encoded := make([]*jobspb.Choice, len(choices))
	for i, choice := range choices {
		switch value := choice.(type) {
		case schema.OID:
			encoded[i] = &jobspb.Choice{Value: &jobspb.Choice_Oid{Oid: value}}
		case int64:
			encoded[i] = &jobspb.Choice{Value: &jobspb.Choice_Integer{Integer: value}}
		case string:
			encoded[i] = &jobspb.Choice{Value: &jobspb.Choice_Text{Text: []byte(value)}}
		}
	}
	return encoded
}

func decodeChoices(encoded []*jobspb.Choice) []any {
	choices := make([]any, len(encoded))
	for i, choice := range encoded {
		switch value := choice.Value.(type) {
		case *jobspb.Choice_Oid:
			choices[i] = value.Oid
		case *jobspb.Choice_Integer:
			choices[i] = value.Integer
		case *jobspb.Choice_Text:
			choices[i] = string(value.Text)
		}
	}
	return choices
}

// requireRepeatable fails a second run of the statement unless it has the same fingerprint as the first.
func (s *statement) requireRepeatable(fingerprint string) {
	if choose(s, func() string { return fingerprint }) != fingerprint {
		pgerror.Raise(errConcurrentChange)
	}
}
