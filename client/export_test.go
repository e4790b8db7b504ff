package client

import "time"

// SetLeaderLookupTimeout must precede the first Consumer.
func (c *Client) SetLeaderLookupTimeout(timeout time.Duration) {
	c.cluster.leaderLookupTimeout = timeout
}
