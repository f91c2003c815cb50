package profile

import (
	"fmt"
	"io"
	"text/tabwriter"
)

// WriteText writes one row per stage, the noise and the skips.
func (profile *Profile) WriteText(writer io.Writer) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "stage\tsetup ms\titem ms\tms at 100 KiB\texponent\tpadding\titem sigma\tsamples\tbatches\tlargest\tmedian error")
	for index, stage := range profile.Stages {
		cost, summary := stage.Cost, profile.Summaries[index]
		fmt.Fprintf(table, "%s\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%d\t%d\t%d\t%.1f%%\n", stage.Name,
			cost.SetupMs, cost.ItemMs, cost.SizeMs, cost.SizeExponent, cost.Padding, cost.ItemSigma,
			summary.SampleCount, summary.BatchCount, summary.LargestBatch, 100*summary.MedianError)
	}
	noise := profile.Noise
	fmt.Fprintf(table, "\nnoise: request %.2f, batch %.2f, replica %.2f (assumed); %.2f%% of batches stall, by %.0f ms\n",
		noise.RequestSigma, noise.BatchSigma, noise.ReplicaSigma, 100*noise.StallProbability, noise.StallMs)
	for index, stage := range profile.Stages {
		for _, skip := range stage.Skips {
			action := "skip to " + skip.SkipTo
			if skip.IsFinal {
				action = "end here"
			}
			fmt.Fprintf(table, "%s: %.3g%% of the samples of type %q %s\n", stage.Name, 100*skip.Probability, skip.Types[0], action)
		}
		if profile.Summaries[index].SampleCount == 0 {
			fmt.Fprintf(table, "WARNING: no sample reaches stage %q, so it has no cost in this profile. Add samples that need it.\n", stage.Name)
		}
	}
	return table.Flush()
}
