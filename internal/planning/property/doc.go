// Package property holds the seeded tests of what admission and scheduling promise, on generated
// workloads and in scenarios. testdata has the recorded results, and docs/admission.md summarizes them.
//
// The properties are:
//   - free: admission needs at most 3%, or one replica, more than admitting everything.
//   - on-time: 99% of the accepted requests are on time, at 90%, 70% and 45% of the smallest fleet.
//   - isolated: one stream's flood, giant or failing documents cost the others' reserved traffic under 1% in any second.
//   - proportional: on a fleet that is 20% too small, every group gets 70% of its reserved traffic on time.
//   - ample: 125% of the smallest fleet holds the workload.
//
// The target is that each holds on 98% of the workloads. The tests fail if the losses in tuning.csv or scenarios.csv grow. CI does not
// run held_out.csv, which leaves out the workloads that take longest to simulate. To record an intended change:
//
//	go test ./internal/planning/property -run Recorded -property.update
package property
