package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/stage"
)

func TestExampleIndexesRedactsAndIsolatesABrokenFile(t *testing.T) {
	if testing.Short() {
		t.Skip("builds vireo and starts a cluster")
	}
	clustertest.RequireProgram(t, "pdftotext")
	clustertest.RequireProgram(t, "psql")
	output, err := exec.Command("./run").CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	for _, expected := range []string{
		`indexed "invoice.pdf"`, `indexed "contract.pdf"`, `indexed "notice.pdf"`, `failed  "truncated.pdf"`,
		`invoice.pdf  | {"card":1,"email":1,"phone":1}`, `contract.pdf | {"email":1}`, "Paid by card [card] Questions: [email]",
	} {
		if !strings.Contains(string(output), expected) {
			t.Errorf("the output lacks %q:\n%s", expected, output)
		}
	}
}

func TestExtractStaysInsideItsDirectory(t *testing.T) {
	documents, err := os.OpenRoot("documents")
	require.NoError(t, err)
	defer documents.Close()
	result := extractor{documents}.extractText(t.Context(), stage.Item{Payload: []byte("../documents/invoice.pdf")})
	if result.Err == nil || !strings.Contains(result.Err.Error(), "escapes") {
		t.Fatalf("extractText returned %+v", result)
	}
}
