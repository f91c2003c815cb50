// Package control is the operator's side of the control plane. It changes the
// chain, reads each cell's status, replaces log nodes, and asks whether a node
// may be stopped.
//
// Each cell logs its own copy of the chain, and no transaction spans cells. An
// edit is therefore a compare-and-swap on cell 0, whose copy is then propagated
// to the others. Concurrent editors cannot lose each other's changes, and any
// later UpdateChain completes one that was interrupted. A forced recovery can
// take changes from cell 0, so each edit first gives it the newest copy.
package control
