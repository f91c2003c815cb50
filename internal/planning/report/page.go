package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"os"
)

//go:embed page.html
var pageTemplate string

// Page is a self-contained HTML document, without scripts or external assets.
// Its fields are in the order of display.
type Page struct {
	Title string
	// Headline is the result in one sentence. IsFailure selects its colour.
	Headline  string
	IsFailure bool
	// Summary follows the headline.
	Summary    []string
	Violations []Violation
	Warnings   []string
	Sections   []Section
}

// Section is one topic of a page.
type Section struct {
	Heading    string
	Paragraphs []string
	Tables     []Table
	// Notes explain the tables.
	Notes  []string
	Charts []Chart
}

// Table holds rows of cells, of which the first is the header.
type Table struct {
	Caption string
	Rows    [][]string
}

// WriteFile writes the page to the file at path.
func (p Page) WriteFile(path string) error {
	functions := template.FuncMap{"computeLayout": Chart.computeLayout, "listExamples": Violation.listExamples}
	var content bytes.Buffer
	if err := template.Must(template.New("page").Funcs(functions).Parse(pageTemplate)).Execute(&content, p); err != nil {
		return fmt.Errorf("render %s: %w", path, err)
	}
	return os.WriteFile(path, content.Bytes(), 0o644)
}

// BuildPage returns the report with its plots.
func (r *Report) BuildPage() Page {
	timeline := Section{Heading: "Over time", Charts: []Chart{r.plotTraffic(), r.plotMisses(), r.plotQueues()}}
	if len(r.Faults) > 0 {
		timeline.Heading = "Faults and recovery"
		rows := r.listFaultRows()
		timeline.Tables = []Table{{"Injected faults. The charts shade each one until 99% are on time again.", rows}}
		timeline.Notes = explainFaultColumns(rows[0])
		for index := range timeline.Charts {
			timeline.Charts[index].Markers = r.listFaultMarkers()
		}
	}
	return Page{
		Title: r.formatTitle(), Headline: r.formatVerdict() + ".", IsFailure: !r.Holds, Summary: []string{"Measured: " + r.formatShares()},
		Violations: r.Violations, Warnings: r.Warnings,
		Sections: []Section{
			timeline,
			{
				Heading: "Stages", Paragraphs: r.listMeasurements(),
				Tables: []Table{{"Each stage in this run. The error is that of the predicted batch time.", r.listStageRows()}},
				Charts: []Chart{r.plotBatchSizes(), r.plotPredictions()},
			},
			{
				Heading: "Streams", Tables: []Table{{"Requests of each stream, worst first.", r.listStreamRows(len(r.Streams))}},
				Charts: []Chart{r.plotSizeDeciles()},
			},
		},
	}
}
