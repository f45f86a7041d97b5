package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"strings"
)

// selectorVariable is the environment variable that selects one of schemata.mutations, by its index.
const selectorVariable = "REGIONSQL_MUTATION"

const selectorSource = `package %s

import "os"

var selectedMutation = os.Getenv(%q)
`

// schemata is a program that contains many mutants, and selects one at run time. Each is a mutated copy of a
// function, to which the original delegates:
//
//	func (t *Table) grant(key []byte) bool { if selectedMutation == "7" { return t.mutant7(key) }; ... }
type schemata struct {
	mutations []mutation
	// files has the contents of the changed and added files, by path.
	files map[string]string
}

// generateSchemata also returns the mutations that need a separate build, such as those of a constant.
func generateSchemata(internalDirectory string, selected []mutation) (s schemata, separate []mutation, _ error) {
	sources := map[string]*sourceFile{}
	for _, m := range selected {
		path := filepath.Join(internalDirectory, m.file)
		if sources[path] == nil {
			parsed, err := parseSourceFile(path)
			if err != nil {
				return s, nil, err
			}
			sources[path] = parsed
		}
		offset, err := m.findOriginal(sources[path].text)
		if err != nil {
			return s, nil, err
		}
		if sources[path].tryAddMutant(m, offset, len(s.mutations)) {
			s.mutations = append(s.mutations, m)
		} else {
			separate = append(separate, m)
		}
	}
	s.files = map[string]string{}
	for path, source := range sources {
		s.files[path] = source.formatWithMutants()
		selectorPath := filepath.Join(filepath.Dir(path), "selected_mutation.go")
		s.files[selectorPath] = fmt.Sprintf(selectorSource, source.packageName, selectorVariable)
	}
	return s, separate, nil
}

type sourceFile struct {
	text, packageName string
	functions         []*ast.FuncDecl
	// delegations has the statements to insert at the start of each function.
	delegations map[*ast.FuncDecl]string
	mutants     strings.Builder
}

func parseSourceFile(path string) (*sourceFile, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	parsed, err := parser.ParseFile(token.NewFileSet(), path, text, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	source := &sourceFile{text: string(text), packageName: parsed.Name.Name, delegations: map[*ast.FuncDecl]string{}}
	for _, declaration := range parsed.Decls {
		if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Body != nil {
			source.functions = append(source.functions, function)
		}
	}
	return source, nil
}

// getOffset relies on each file being the first of its token.FileSet.
func getOffset(position token.Pos) int { return int(position) - 1 }

func (f *sourceFile) getText(start, end token.Pos) string {
	return f.text[getOffset(start):getOffset(end)]
}

// tryAddMutant returns false unless m, whose original is at offset, changes only the body of one function.
func (f *sourceFile) tryAddMutant(m mutation, offset, index int) bool {
	mutated := f.text[:offset] + m.replacement + f.text[offset+len(m.original):]
	for _, function := range f.functions {
		body, hasSamePrefix := strings.CutPrefix(mutated, f.text[:getOffset(function.Body.Pos())])
		body, hasSameSuffix := strings.CutSuffix(body, f.text[getOffset(function.End()):])
		// A call of recover stops a panic only in the deferred function itself.
		if !hasSamePrefix || !hasSameSuffix || strings.Contains(body, "recover()") {
			continue
		}
		name := fmt.Sprintf("mutant%d", index)
		// The line directive attributes a compilation error to the test.
		fmt.Fprintf(&f.mutants, "\n//line mutation_for_%s:1\n%s%s%s%s\n", m.test,
			f.getText(function.Pos(), function.Name.Pos()), name, f.getText(function.Name.End(), function.Body.Pos()), body)
		statement := "return " + f.formatCall(function, name)
		if function.Type.Results == nil {
			statement = f.formatCall(function, name) + "; return"
		}
		f.delegations[function] += fmt.Sprintf(` if selectedMutation == "%d" { %s };`, index, statement)
		return true
	}
	return false
}

// formatCall returns the expression that passes the receiver and all parameters of function to name.
func (f *sourceFile) formatCall(function *ast.FuncDecl, name string) string {
	if function.Recv != nil {
		name = f.formatArguments(function.Recv) + "." + name
	}
	if function.Type.TypeParams != nil {
		name += "[" + f.formatArguments(function.Type.TypeParams) + "]"
	}
	return name + "(" + f.formatArguments(function.Type.Params) + ")"
}

// formatArguments passes the zero value for a parameter without a name.
func (f *sourceFile) formatArguments(parameters *ast.FieldList) string {
	var arguments []string
	for _, field := range parameters.List {
		typeName, isVariadic := strings.CutPrefix(f.getText(field.Type.Pos(), field.Type.End()), "...")
		for index := range max(len(field.Names), 1) {
			switch {
			case field.Names == nil || field.Names[index].Name == "_":
				arguments = append(arguments, "(*new("+typeName+"))")
			case isVariadic:
				arguments = append(arguments, field.Names[index].Name+"...")
			default:
				arguments = append(arguments, field.Names[index].Name)
			}
		}
	}
	return strings.Join(arguments, ", ")
}

// formatWithMutants keeps the line numbers of the original text.
func (f *sourceFile) formatWithMutants() string {
	var result strings.Builder
	copiedLength := 0
	for _, function := range f.functions {
		bodyStart := getOffset(function.Body.Pos()) + len("{")
		result.WriteString(f.text[copiedLength:bodyStart] + f.delegations[function])
		copiedLength = bodyStart
	}
	return result.String() + f.text[copiedLength:] + f.mutants.String()
}
