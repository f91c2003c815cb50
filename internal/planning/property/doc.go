// Package property holds the seeded test of what admission and scheduling promise on
// generated workloads. docs/admission.md lists the properties and their results.
package property
