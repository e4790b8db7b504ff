package registrycopy

import "github.com/ridgeway-exchange/chainlog/verifier"

// GetVerifier returns the state of the latest version. It is read-only.
func (c *Copy) GetVerifier() *verifier.Verifier { return c.verifier.Load() }
