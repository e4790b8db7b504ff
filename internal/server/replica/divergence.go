package replica

// CountConflictingPeers returns how many peers have sent another root for the size of this replica's latest head.
// It checks no signature.
func (c *HeadCollector) CountConflictingPeers() (peerCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	own := c.heads[c.config.Node]
	if len(own) == 0 {
		return 0
	}
	latest := own[len(own)-1]
	for _, heads := range c.heads {
		if index, isFound := findHead(heads, latest.size); isFound && heads[index].root != latest.root {
			peerCount++
		}
	}
	return peerCount
}
