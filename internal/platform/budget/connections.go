package budget

// Connect takes room for what a connection holds even while it is idle, or reports that there is none.
//
// Connections may have half of the process's room. They are in no account, since a client that keeps thousands
// open would then have little left for its calls, even on a node with memory to spare. They leave some for
// small calls, whatever else is held.
func (b *Budget) Connect(sizeBytes int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	fits := sizeBytes <= min(b.roomBytes/2-b.connectedBytes, b.roomLeft()-connectionsLeave)
	if fits {
		b.connectedBytes += sizeBytes
	}
	return fits
}

// Disconnect gives back what Connect took.
func (b *Budget) Disconnect(sizeBytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.connectedBytes -= sizeBytes
	b.admitWaiters()
}
