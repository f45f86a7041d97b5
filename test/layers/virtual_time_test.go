package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"regionsql/internal/testutil"
)

// The CopyFrom methods of pgx hang in virtual time, but only after a rare race. Only the commands may call them.
func TestNoTestCallsCopyFromOfPgx(t *testing.T) {
	const minArgumentCount = 3 // The project's own methods of that name have fewer arguments.
	files := token.NewFileSet()
	for _, root := range []string{internalDirectory, ".."} {
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && (entry.Name() == "testdata" || entry.Name() == "node_modules") {
				return fs.SkipDir
			}
			if err != nil || !strings.HasSuffix(path, ".go") {
				return err
			}
			file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
			testutil.RequireNoError(t, err)
			for node := range ast.Preorder(file) {
				if call, isCall := node.(*ast.CallExpr); isCall && len(call.Args) >= minArgumentCount {
					if method, isMethod := call.Fun.(*ast.SelectorExpr); isMethod && method.Sel.Name == "CopyFrom" {
						t.Errorf("%s calls CopyFrom, expected servertest.CopyIn", files.Position(call.Pos()))
					}
				}
			}
			return nil
		})
		testutil.RequireNoError(t, err)
	}
}
