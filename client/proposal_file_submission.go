package client

import (
	"context"
	"os"
)

// SubmitProposalFile is SubmitProposal for a proposal that was loaded from path. It sets IsUnsettled in
// that file while it runs, so that a later process knows of its attempts even if this one is killed.
// A file that it cannot replace counts as unsettled.
func (c *Client) SubmitProposalFile(ctx context.Context, path string, proposal *Proposal) []Result {
	marked := *proposal
	marked.IsUnsettled = true
	if file, err := os.Lstat(path); err != nil || !file.Mode().IsRegular() || SaveProposal(path, &marked) != nil {
		return c.SubmitProposal(ctx, &marked)
	}
	results := c.SubmitProposal(ctx, proposal)
	_ = SaveProposal(path, proposal) // The file then stays unsettled, which is safe.
	return results
}
