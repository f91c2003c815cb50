package cell

// AnnounceStop is the first step of a planned stop.
func (n *Node) AnnounceStop() { n.mux.AnnounceStop() }
