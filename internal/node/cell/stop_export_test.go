package cell

import "errors"

// ErrAborted is the result of Run after Abort.
var ErrAborted = errors.New("aborted by the test")

// AnnounceStop is the first step of a planned stop.
func (n *Node) AnnounceStop() { n.mux.AnnounceStop() }

// Abort stops the node without a drain, and returns once it no longer votes.
func (n *Node) Abort() {
	n.stop(ErrAborted)
	n.tasks.Wait()
}
