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
var testSidePackages = []string{"workloads", "internal/planning/workload", "internal/planning/sim", "internal/bench/simstage", "internal/planning/plan",
	"internal/planning/report", "internal/bench", "internal/bench/checker", "internal/bench/history", "internal/ops/localcluster", "internal/bench/scenario", "internal/planning/profile",
	"internal/planning/trace", "internal/planning/profile/stubcell", "internal/sys/testwait"}

// productionPackages run in a node or in a user's program. The rule extends to
// everything that they import.
var productionPackages = []string{"client", "stage", "internal/node/cell", "internal/node/gateway", "internal/node/httpstage",
	"internal/node/pgsink", "internal/ops/provision", "internal/ops/control", "internal/ops/metrics"}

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
	for _, dependency := range listDependencies(t, "internal/bench/checker") {
		if dependency != "api/vireov1" && dependency != "internal/bench/history" {
			t.Errorf("internal/bench/checker depends on %s", dependency)
		}
	}
}
