// Package lint makes the project's structural rules executable.
package lint

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "example.com/vireo/"

// testSidePackages generate load, know the stages' true costs, or check results.
var testSidePackages = []string{"workloads", "internal/workload", "internal/sim", "internal/simstage", "internal/plan",
	"internal/report", "internal/bench", "internal/checker", "internal/history", "internal/localcluster", "internal/scenario", "internal/profile",
	"internal/trace", "internal/stubcell", "internal/testwait"}

// productionPackages run in a node or in a user's program. The rule extends to
// everything that they import.
var productionPackages = []string{"client", "stage", "internal/cell", "internal/gateway", "internal/httpstage",
	"internal/pgsink", "internal/provision", "internal/control", "internal/metricsserver"}

// listDependencies returns the module's packages that name imports, directly or not.
func listDependencies(t *testing.T, name string) (dependencies []string) {
	t.Helper()
	output, err := exec.Command("go", "list", "-f", `{{join .Deps "\n"}}`, module+name).Output()
	if err != nil {
		t.Fatalf("go list %s: %v", name, err)
	}
	for dependency := range strings.FieldsSeq(string(output)) {
		if relative, isOurs := strings.CutPrefix(dependency, module); isOurs {
			dependencies = append(dependencies, relative)
		}
	}
	return dependencies
}

func isTestSide(name string) bool {
	return slices.ContainsFunc(testSidePackages, func(parent string) bool { return strings.HasPrefix(name+"/", parent+"/") })
}

func TestProductionPackagesImportNoTestSidePackage(t *testing.T) {
	for _, name := range productionPackages {
		for _, dependency := range listDependencies(t, name) {
			if isTestSide(dependency) {
				t.Errorf("%s depends on %s", name, dependency)
			}
		}
	}
	if !slices.ContainsFunc(listDependencies(t, "cmd/vireo"), isTestSide) {
		t.Error("the check does not detect the test-side imports of cmd/vireo")
	}
}

func TestCheckerSharesNoLogicWithTheSystem(t *testing.T) {
	for _, dependency := range listDependencies(t, "internal/checker") {
		if dependency != "api/vireov1" && dependency != "internal/history" {
			t.Errorf("internal/checker depends on %s", dependency)
		}
	}
}
