package test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// maxMethodCount bounds the methods of a type. New work for a larger one gets a type of its own.
const maxMethodCount = 60

// methodCountExceptions has the types that exceed maxMethodCount, and their limits. Only lower a limit, or remove a type.
var methodCountExceptions = map[string]int{
	"client.Client":                      168,
	"cmd/chainlog.application":           168,
	"internal/authority.State":           88,
	"internal/server/node.Node":          164,
	"internal/server/replica.Replica":    142,
	"internal/server/shard.Runner":       170,
	"internal/server/storage.ShardStore": 132,
	"internal/server/storage.recordLog":  152,
	"internal/tools/operator.Operator":   72,
	"verifier.Verifier":                  73,
	"view.shardView":                     86,
}

// countMethods returns the number of methods of each type, by DIRECTORY.NAME, without tests and generated code.
func countMethods(t *testing.T) map[string]int {
	counts := map[string]int{}
	testutil.RequireNoError(t, filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") || strings.Contains(path, "/testdata/") || strings.Contains(path, "/node_modules/") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments|parser.SkipObjectResolution)
		if err != nil || ast.IsGenerated(file) {
			return err
		}
		for _, declaration := range file.Decls {
			if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Recv != nil {
				// The first identifier is the type's name, also after a star and before type parameters.
				for node := range ast.Preorder(function.Recv.List[0].Type) {
					if name, isName := node.(*ast.Ident); isName {
						counts[strings.TrimPrefix(filepath.Dir(path), "../")+"."+name.Name]++
						break
					}
				}
			}
		}
		return nil
	}))
	return counts
}

func TestNoTypeExceedsItsMethodCount(t *testing.T) {
	counts := countMethods(t)
	for name, count := range counts {
		if limit := max(methodCountExceptions[name], maxMethodCount); count > limit {
			t.Errorf("%s has %d methods, expected at most %d", name, count, limit)
		}
	}
	for name := range methodCountExceptions {
		if counts[name] <= maxMethodCount {
			t.Errorf("%s has %d methods; remove it from methodCountExceptions", name, counts[name])
		}
	}
}
