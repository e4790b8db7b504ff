package client

import "context"

// LoadRegistry loads a registry as a Writer does, without following it.
func LoadRegistry(ctx context.Context, c *Client, country string) error {
	_, err := c.cluster.loadRegistry(ctx, country, 0)
	return err
}
