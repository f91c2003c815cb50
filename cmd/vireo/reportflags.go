package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.com/vireo/internal/planning/report"
)

// reportFiles holds the optional files to which a command writes its result.
type reportFiles struct {
	jsonPath, htmlPath string
}

// addReportFileFlags also sets the command's PreRunE, so that an unusable
// path is reported before a long run instead of after it.
func addReportFileFlags(command *cobra.Command) *reportFiles {
	files := new(reportFiles)
	command.Flags().StringVar(&files.jsonPath, "json", "", "write the result as JSON to `file`")
	command.Flags().StringVar(&files.htmlPath, "html", "", "write a self-contained page with plots to `file`")
	command.PreRunE = func(*cobra.Command, []string) error {
		return errors.Join(checkOutputPath(files.jsonPath), checkOutputPath(files.htmlPath))
	}
	return files
}

// checkOutputPath accepts "", which selects no file.
func checkOutputPath(path string) error {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return fmt.Errorf("cannot write %s: it is a directory", path)
	}
	if _, err := os.Stat(filepath.Dir(path)); err != nil {
		return fmt.Errorf("cannot write %s: %w", path, err)
	}
	return nil
}

func (f *reportFiles) write(result any, page report.Page) error {
	var jsonErr, htmlErr error
	if f.jsonPath != "" {
		jsonErr = report.WriteJSON(f.jsonPath, result)
	}
	if f.htmlPath != "" {
		htmlErr = page.WriteFile(f.htmlPath)
	}
	return errors.Join(jsonErr, htmlErr)
}
