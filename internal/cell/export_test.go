package cell

// GetAddress returns the address that the node listens on.
func (n *Node) GetAddress() string { return n.mux.Addr().String() }
