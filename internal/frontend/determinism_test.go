package frontend

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A seeded run reaches only some paths, so this test checks the first and third rule of package sched in all of them.
func TestPipelineUsesOnlyItsRuntime(t *testing.T) {
	forbidden := regexp.MustCompile(`^(time\.(Now|Since|Until|Sleep|After|AfterFunc|NewTimer|NewTicker)|` +
		`context\.(AfterFunc|WithTimeout|WithDeadline)|sync\.(Cond|WaitGroup)|(net|rand)\.\w+)$`)
	for _, directory := range []string{".", "capacity", "prefixdelete", "report", "routing"} {
		paths, _ := filepath.Glob(directory + "/*.go")
		if len(paths) == 0 {
			t.Errorf("%s has no Go files", directory)
		}
		for _, path := range paths {
			if strings.HasSuffix(path, "_test.go") {
				continue
			}
			files := token.NewFileSet()
			file, err := parser.ParseFile(files, path, nil, 0)
			if err != nil {
				t.Fatal(err)
			}
			for node := range ast.Preorder(file) {
				isForbidden := false
				switch node := node.(type) {
				case *ast.GoStmt, *ast.SelectStmt, *ast.ChanType:
					isForbidden = true
				case *ast.SelectorExpr:
					isForbidden = forbidden.MatchString(types.ExprString(node))
				}
				if isForbidden {
					t.Errorf("%s bypasses sched.Runtime", files.Position(node.Pos()))
				}
			}
		}
	}
}
