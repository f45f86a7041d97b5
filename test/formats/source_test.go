package formats

import (
	"errors"
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"regionsql/internal/testutil"
)

const (
	internalDirectory = "../../internal"
	internalPrefix    = "regionsql/internal/"
)

// sourceIndex holds the declarations of the packages of a node. A type's name has its package's path below internal.
type sourceIndex struct {
	fileSet  *token.FileSet
	packages map[string]*types.Package
	// codedTypes names the types that declare the method Code.
	codedTypes []string
	// constants maps the name of a type to its constants.
	constants map[string][]*types.Const
	// importers maps an import path to the files that import it.
	importers map[string][]string
}

func loadSourceIndex(t *testing.T) *sourceIndex {
	s := &sourceIndex{
		fileSet: token.NewFileSet(), packages: map[string]*types.Package{},
		constants: map[string][]*types.Const{}, importers: map[string][]string{},
	}
	testutil.RequireNoError(t, fs.WalkDir(os.DirFS(internalDirectory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		if path == "tools" || entry.Name() == "testdata" || strings.HasSuffix(path, "test") {
			return fs.SkipDir
		}
		_, err = s.Import(internalPrefix + path)
		if _, isEmpty := errors.AsType[*build.NoGoError](err); isEmpty {
			return nil
		}
		return err
	}))
	return s
}

// Import implements types.Importer. It skips function bodies and other modules, which no format's constant needs.
func (s *sourceIndex) Import(path string) (*types.Package, error) {
	directory, isInternal := strings.CutPrefix(path, internalPrefix)
	if !isInternal {
		return nil, errors.ErrUnsupported
	}
	if s.packages[path] != nil {
		return s.packages[path], nil
	}
	listing, err := build.ImportDir(filepath.Join(internalDirectory, directory), 0)
	if err != nil {
		return nil, err
	}
	var files []*ast.File
	for _, name := range slices.Concat(listing.GoFiles, listing.CgoFiles) {
		file, err := parser.ParseFile(s.fileSet, filepath.Join(listing.Dir, name), nil, parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
		for _, imported := range file.Imports {
			importPath := strings.Trim(imported.Path.Value, `"`)
			s.importers[importPath] = append(s.importers[importPath], directory+"/"+name)
		}
	}
	config := types.Config{Importer: s, IgnoreFuncBodies: true, Error: func(error) {}}
	s.packages[path], _ = config.Check(path, s.fileSet, files, nil) // The errors come from the skipped imports.
	s.addDeclarations(s.packages[path].Scope())
	return s.packages[path], nil
}

func (s *sourceIndex) addDeclarations(scope *types.Scope) {
	for _, name := range scope.Names() {
		object := scope.Lookup(name)
		named, isNamed := object.Type().(*types.Named)
		if !isNamed || named.Obj().Pkg() == nil {
			continue
		}
		switch object := object.(type) {
		case *types.Const:
			// A constant that ends a list changes with each addition.
			if !strings.HasSuffix(name, "Limit") && !strings.HasSuffix(name, "Count") {
				typeName := getObjectName(named.Obj())
				s.constants[typeName] = append(s.constants[typeName], object)
			}
		case *types.TypeName:
			for method := range named.Methods() {
				if method.Name() == "Code" && strings.Contains(method.Signature().Params().String(), "codec.Codec") {
					s.codedTypes = append(s.codedTypes, getObjectName(object))
				}
			}
		}
	}
}

func getObjectName(object types.Object) string {
	return strings.TrimPrefix(object.Pkg().Path(), internalPrefix) + "." + object.Name()
}
