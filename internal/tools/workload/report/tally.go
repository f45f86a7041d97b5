package report

import (
	"fmt"
	"io"
	"slices"
	"sync"
)

// maxExampleCount is the number of messages kept for each kind.
const maxExampleCount = 3

// Finding counts the violations or errors of one kind.
type Finding struct {
	Kind     string   `json:"kind"`
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Tally groups messages by kind. It is safe for concurrent use.
type Tally struct {
	mutex    sync.Mutex
	findings []Finding
}

// Addf counts one occurrence of kind.
func (t *Tally) Addf(kind, format string, arguments ...any) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.IndexFunc(t.findings, func(finding Finding) bool { return finding.Kind == kind })
	if index < 0 {
		index = len(t.findings)
		t.findings = append(t.findings, Finding{Kind: kind})
	}
	finding := &t.findings[index]
	finding.Count++
	if len(finding.Examples) < maxExampleCount {
		finding.Examples = append(finding.Examples, fmt.Sprintf(format, arguments...))
	}
}

// ListFindings returns the kinds in order of first occurrence. The result is never nil.
func (t *Tally) ListFindings() []Finding {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return append([]Finding{}, t.findings...)
}

// WriteFindings prints each finding after label, with its examples.
func WriteFindings(w io.Writer, label string, findings []Finding) {
	for _, finding := range findings {
		fmt.Fprintf(w, "%s: %s (%d)\n", label, finding.Kind, finding.Count)
		for _, example := range finding.Examples {
			fmt.Fprintf(w, "    %s\n", example)
		}
	}
}
