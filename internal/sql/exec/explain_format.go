package exec

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"
)

func formatPlanAsText(trees []planTree, summary []summaryLine) (lines []string) {
	for _, tree := range trees {
		lines = tree.appendLines(lines, "")
	}
	for _, line := range summary {
		if duration, ok := line.value.(time.Duration); ok {
			line.value = fmt.Sprintf("%.3f ms", convertToMilliseconds(duration))
		}
		lines = append(lines, fmt.Sprintf("%s: %v", line.name, line.value))
	}
	return lines
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}

func (t planTree) appendLines(lines []string, prefix string) []string {
	if t.rowCount != nil {
		t.title += fmt.Sprintf(" (actual rows=%d)", *t.rowCount)
	}
	lines = append(lines, prefix+t.title)
	indent := strings.Repeat(" ", len(prefix)+2)
	for _, detail := range t.details {
		lines = append(lines, indent+detail)
	}
	for _, input := range t.inputs {
		lines = input.appendLines(lines, indent+"-> ")
	}
	return lines
}

// formatPlanAsJSON returns one document in PostgreSQL's shape. The mutations of WITH are inputs of the main plan.
func formatPlanAsJSON(trees []planTree, summary []summaryLine) ([]string, error) {
	root := trees[len(trees)-1]
	root.inputs = append(root.inputs, trees[:len(trees)-1]...)
	object := map[string]any{"Plan": root.convertToObject()}
	for _, line := range summary {
		if duration, ok := line.value.(time.Duration); ok {
			line.value = convertToMilliseconds(duration)
		}
		object[capitalizeWords(line.name)] = line.value
	}
	var document strings.Builder
	encoder := json.NewEncoder(&document)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	err := encoder.Encode([]any{object})
	return []string{strings.TrimSpace(document.String())}, err
}

// planObject has the field names of PostgreSQL, except for Details.
type planObject struct {
	NodeType   string       `json:"Node Type"`
	ActualRows *int64       `json:"Actual Rows,omitempty"`
	Details    []string     `json:",omitempty"`
	Plans      []planObject `json:",omitempty"`
}

func (t planTree) convertToObject() planObject {
	object := planObject{NodeType: t.title, ActualRows: t.rowCount, Details: t.details}
	for _, input := range t.inputs {
		object.Plans = append(object.Plans, input.convertToObject())
	}
	return object
}

func capitalizeWords(name string) string {
	words := strings.Fields(name)
	for i, word := range words {
		words[i] = strings.ToUpper(word[:1]) + word[1:]
	}
	return strings.Join(words, " ")
}
