package view

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// attestationCounter counts the independent attestations of the latest snapshot that the log has offered to a view.
type attestationCounter struct {
	attest   entry.Attest
	subjects []string
	keys     []entry.PublicKey
}

// addAttestation takes an accepted attest entry of the view's version, and returns the count of its snapshot.
func (c *attestationCounter) addAttestation(record *client.Record) int {
	attest, key := *record.Entry.Attest, record.Entry.Signatures[0].PublicKey
	if attest.Checkpoint > c.attest.Checkpoint {
		*c = attestationCounter{attest: attest}
	} else if attest != c.attest {
		return 0
	}
	if !slices.Contains(c.subjects, record.Subject) && !slices.Contains(c.keys, key) {
		c.subjects, c.keys = append(c.subjects, record.Subject), append(c.keys, key)
	}
	return len(c.keys)
}
