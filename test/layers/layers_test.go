package layers

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

const modulePrefix = "github.com/qcommit/qcommit/"

// layers lists the directories, lowest first. A directory imports only itself and those of lower layers.
var layers = [][]string{
	{"proto"},
	{"platform", "network", "admission", "gen", "keyspace"},
	{"api", "raftlog", "objstore"},
	{"node/buffer", "node/identity"},
	{"node/peers"},
	{"router"},
	{"replication", "storage", "security", "client"},
	{"session", "shard"},
	{"partition", "frontend", "transfer", "devtools", "node/rollback"},
	{"controller"},
	{"node"},
	{"cmd", "test", "benchmarks", "deploy"},
}

// getLayer returns the directory of a package, and the index of that in layers or -1.
func getLayer(packagePath string) (directory string, index int) {
	// The longest listed prefix counts, so the node-wide state under node/ can be below its users.
	for directory = strings.TrimPrefix(packagePath, "internal/"); directory != "."; directory = path.Dir(directory) {
		index = slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, directory) })
		if index >= 0 {
			return directory, index
		}
	}
	return packagePath, -1
}

// readImports returns the module's own imports by package, without those of tests. It parses the files
// itself, because the test cache would not notice the changes that a go list process reads.
func readImports(t *testing.T) map[string][]string {
	imports := map[string][]string{}
	err := fs.WalkDir(os.DirFS("../.."), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && (name == "sdk" || name != "." && strings.HasPrefix(name, ".")) {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), "../../"+name, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			if imported, isOwn := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), modulePrefix); isOwn {
				imports[path.Dir(name)] = append(imports[path.Dir(name)], imported)
			}
		}
		return nil
	})
	if err != nil || len(imports["cmd/qcommit"]) == 0 {
		t.Fatalf("cannot read the imports of cmd/qcommit: %v", err)
	}
	return imports
}

func TestImportsPointToLowerLayers(t *testing.T) {
	for importer, imports := range readImports(t) {
		directory, index := getLayer(importer)
		for _, imported := range imports {
			importedDirectory, importedIndex := getLayer(imported)
			if importedIndex < 0 || importedDirectory != directory && importedIndex >= index {
				t.Errorf("%s (layer %d) imports %s (layer %d)", importer, index+1, imported, importedIndex+1)
			}
		}
	}
}

func TestProductContainsNoTestTools(t *testing.T) {
	imports := readImports(t)
	testTools := []string{"chaos", "history", "fakecluster", "simsched", "memdisk", "treetest", "s3test", "heapcap"}
	linked := []string{"cmd/qcommit"}
	for index := 0; index < len(linked); index++ {
		for _, imported := range imports[linked[index]] {
			if slices.Contains(testTools, path.Base(imported)) {
				t.Errorf("%s links %s into qcommit", linked[index], imported)
			}
			if !slices.Contains(linked, imported) {
				linked = append(linked, imported)
			}
		}
	}
}
