package lint

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	repository = os.DirFS("../..")

	linkPattern        = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuationPattern = regexp.MustCompile(`[^\w -]`)
	testNamePattern    = regexp.MustCompile("`((?:Test|Benchmark|Fuzz)[A-Z]\\w+)`")
	packagePattern     = regexp.MustCompile("`(internal/[a-z/]+)`")
)

// readSources returns the content of the repository's files with extension, by path.
func readSources(t *testing.T, repository fs.FS, extension string) map[string]string {
	sources := map[string]string{}
	require.NoError(t, fs.WalkDir(repository, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (name == "bin" || entry.Name() == "node_modules" || name != "." && strings.HasPrefix(entry.Name(), ".")):
			return fs.SkipDir
		case strings.HasSuffix(name, extension):
			content, err := fs.ReadFile(repository, name)
			sources[name] = string(content)
			return err
		}
		return nil
	}))
	require.NotEmpty(t, sources)
	return sources
}

func hasAnchor(document, anchor string) bool {
	for _, heading := range headingPattern.FindAllStringSubmatch(document, -1) {
		if strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") == anchor {
			return true
		}
	}
	return false
}

func TestDocumentsLinkOnlyToExistingFilesAndHeadings(t *testing.T) {
	documents := readSources(t, repository, ".md")
	for name, content := range documents {
		for _, link := range linkPattern.FindAllStringSubmatch(content, -1) {
			target, anchor := name, link[2]
			if link[1] != "" {
				target = path.Join(path.Dir(name), link[1])
			}
			if _, err := fs.Stat(repository, target); err != nil || anchor != "" && !hasAnchor(documents[target], anchor) {
				t.Errorf("%s has the broken link %s", name, link[0][1:])
			}
		}
	}
}

// The journal describes past versions, so only docs/ is checked.
func TestManualNamesOnlyExistingTestsAndPackages(t *testing.T) {
	var tests strings.Builder
	for _, content := range readSources(t, repository, "_test.go") {
		tests.WriteString(content)
	}
	for name, content := range readSources(t, os.DirFS("../../docs"), ".md") {
		for _, match := range testNamePattern.FindAllStringSubmatch(content, -1) {
			if !strings.Contains(tests.String(), "func "+match[1]+"(") {
				t.Errorf("docs/%s names the missing test %s", name, match[1])
			}
		}
		for _, match := range packagePattern.FindAllStringSubmatch(content, -1) {
			if _, err := fs.Stat(repository, match[1]); err != nil {
				t.Errorf("docs/%s names the missing package %s", name, match[1])
			}
		}
	}
}
