// Package property holds the seeded tests of what admission and scheduling promise, on generated
// workloads and in scenarios. testdata has the recorded results, and docs/admission.md explains them.
package property
