package client_test

import (
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestProposalWithAnInvalidSignatureIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "proposal.json")
	revocation := entry.Entry{Kind: entry.KindRevoke, Sequence: 1, Revoke: &entry.Revoke{Grant: 2}}
	proposal := &client.Proposal{Entries: []client.ProposedEntry{{Shard: "nl/rtm", ShardID: entry.Hash{1}, Entry: revocation}}}
	testutil.RequireNoError(t, proposal.Sign(entry.GenerateSigner()))
	testutil.RequireNoError(t, client.SaveProposal(path, proposal))
	testutil.Must(client.LoadProposal(path))

	proposal.Entries[0].Entry.Signatures[0].PublicKey = entry.GenerateSigner().GetPublicKey()
	testutil.RequireNoError(t, client.SaveProposal(path, proposal))
	_, err := client.LoadProposal(path)
	testutil.RequireCode(t, err, entry.CodeInvalidProof)
}
