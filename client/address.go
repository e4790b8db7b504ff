package client

import "github.com/ridgeway-exchange/chainlog/entry"

// GetNodeAddress returns where the Client last found a node of country: at its registered address,
// or at a seed if that failed.
func (c *Client) GetNodeAddress(country string, registered entry.Node) string {
	if known := c.cluster.countries[country]; known != nil {
		return known.locator.GetAddress(registered)
	}
	return registered.Address
}
