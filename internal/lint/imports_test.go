// Package lint makes the project's structural rules executable.
package lint

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const module = "example.com/vireo/"

var (
	// productionGroups run in a node or in a user's program.
	productionGroups = []string{"api", "client", "stage", "internal/core", "internal/node", "internal/storage",
		"internal/protocol", "internal/ops", "internal/sys"}
	// measurementGroups generate load, know the stages' true costs, or check results.
	measurementGroups = []string{"workloads", "internal/planning", "internal/bench"}
	// unrestrictedGroups are imported by no other package.
	unrestrictedGroups = []string{"cmd", "examples", "integration", "internal/lint"}

	// coreImports is all that a package of internal/core may import. The message
	// packages are data to it, although generated gRPC stubs share api/vireov1.
	coreImports = []string{"internal/core", "api/vireov1", "internal/protocol/wire", "internal/protocol/slot", "internal/sys/prefetch",
		"bytes", "cmp", "container", "encoding", "errors", "fmt", "hash", "iter", "maps", "math", "reflect", "slices", "sort", "strconv",
		"strings", "time", "unicode", "unsafe", "gonum.org/v1/gonum", "google.golang.org/protobuf", "github.com/cespare/xxhash/v2"}
)

// isInGroups reports whether the package name is one of groups or lies below one.
func isInGroups(name string, groups []string) bool {
	return slices.ContainsFunc(groups, func(group string) bool { return strings.HasPrefix(name+"/", group+"/") })
}

// isTestHelper reports whether the package name exists only for tests, like net/http/httptest.
func isTestHelper(name string) bool {
	return strings.Contains(name+"/", "test/") || strings.Contains(name, "/test")
}

// listPackages returns the field Imports or Deps of each package of the module, without
// its tests. The module's own packages are named relative to it.
func listPackages(t *testing.T, field string) map[string][]string {
	t.Helper()
	readSources(t, repository, ".go") // so that a change of any import invalidates the cached result
	output, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .`+field+` " "}}`, module+"...").Output()
	require.NoError(t, err)
	packages := map[string][]string{}
	for line := range strings.Lines(strings.ReplaceAll(string(output), module, "")) {
		names := strings.Fields(line)
		packages[names[0]] = names[1:]
	}
	return packages
}

func TestEveryPackageBelongsToAGroup(t *testing.T) {
	for name := range listPackages(t, "Imports") {
		if !isInGroups(name, slices.Concat(productionGroups, measurementGroups, unrestrictedGroups)) {
			t.Errorf("%s is in no group of docs/architecture.md", name)
		}
	}
}

func TestProductionPackagesImportNoMeasurementPackage(t *testing.T) {
	packages := listPackages(t, "Deps")
	isForbidden := func(name string) bool {
		_, isOurs := packages[name]
		return isOurs && (isInGroups(name, measurementGroups) || isTestHelper(name))
	}
	for name, dependencies := range packages {
		if !isInGroups(name, productionGroups) || isTestHelper(name) {
			continue
		}
		for _, dependency := range dependencies {
			if isForbidden(dependency) {
				t.Errorf("%s depends on %s", name, dependency)
			}
		}
	}
	require.True(t, slices.ContainsFunc(packages["cmd/vireo"], isForbidden), "the check does not detect the imports of cmd/vireo")
}

// forbidigo in .golangci.yml covers the clock, which package time also holds.
func TestCoreImportsNoIO(t *testing.T) {
	for name, imports := range listPackages(t, "Imports") {
		for _, imported := range imports {
			if isInGroups(name, []string{"internal/core"}) && !isTestHelper(name) && !isInGroups(imported, coreImports) {
				t.Errorf("%s imports %s, which is not in coreImports", name, imported)
			}
		}
	}
}

func TestCheckerSharesNoLogicWithTheSystem(t *testing.T) {
	packages := listPackages(t, "Deps")
	require.Contains(t, packages, "internal/bench/checker")
	for _, dependency := range packages["internal/bench/checker"] {
		if _, isOurs := packages[dependency]; isOurs && dependency != "api/vireov1" && dependency != "internal/bench/history" {
			t.Errorf("internal/bench/checker depends on %s", dependency)
		}
	}
}
