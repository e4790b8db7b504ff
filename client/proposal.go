package client

import (
	"context"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// Proposal is a list of entries on their way to the root keys. Prepare creates it online, each
// key's holder adds signatures with Sign and needs no network, and SubmitProposal appends it.
type Proposal struct {
	Entries []ProposedEntry
	// Scope is what the entries are meant to cover. It is not signed, and SubmitProposal does not check it.
	Scope ProposalScope
}

// ProposalScope lets 'chainlog submit' check for the shards and grants that were added while the root keys signed.
type ProposalScope struct {
	// Pattern is an argument of ResolveShardList, and Shards is what it named when the entries were prepared.
	Pattern string            `json:"pattern"`
	Shards  []entry.ShardName `json:"shards"`
	// OldKey, if not zero, is the key whose grants the entries revoke, or rotate to NewKey.
	OldKey entry.PublicKey `json:"old_key,omitzero"`
	NewKey entry.PublicKey `json:"new_key,omitzero"`
}

// ProposedEntry is an entry with its header and the signatures collected so far.
type ProposedEntry struct {
	Shard   entry.ShardName
	ShardID entry.Hash
	Entry   entry.Entry
	// Genesis is the shard's first entry. Signatures bind only ShardID, and Genesis shows that Shard is its name.
	// It is empty in a file of an earlier release, whose Shard is then unchecked.
	Genesis []byte
}

type proposalFile struct {
	fileHeader
	Entries []proposalFileEntry `json:"entries"`
	// Geneses holds the genesis of each shard ID.
	Geneses map[entry.Hash][]byte `json:"geneses,omitempty"`
	Scope   ProposalScope         `json:"scope,omitzero"`
	// IsUnsettled is set in some files of earlier releases, and is ignored.
	IsUnsettled bool `json:"unsettled,omitempty"`
}

type proposalFileEntry struct {
	Shard   entry.ShardName `json:"shard"`
	ShardID entry.Hash      `json:"shard_id"`
	// Entry is the canonical encoding, which needs a signature: an unsigned entry has a zero one.
	Entry []byte `json:"entry"`
}

// Prepare numbers entries for the root keys of shard, and returns them for a Proposal.
func (c *Client) Prepare(ctx context.Context, shard entry.ShardName, entries ...entry.Entry) ([]ProposedEntry, error) {
	return c.PrepareBeside(ctx, shard, nil, entries...)
}

// PrepareBeside is Prepare with sequence numbers that differ from those of others, unless those hold all 256 streams of the root keys.
func (c *Client) PrepareBeside(ctx context.Context, shard entry.ShardName, others []ProposedEntry, entries ...entry.Entry) ([]ProposedEntry, error) {
	state, err := c.getWriterState(ctx, shard, c.signer.GetPublicKey())
	if err != nil {
		return nil, err
	}
	route, err := c.cluster.resolveShard(ctx, shard)
	if err != nil {
		return nil, err
	}
	definition, _ := route.state.GetShard(shard)
	rootSession := newSession(state.shardID, state.getRootGrant())
	rootSession.avoidProposedStreams(others)
	proposed, nextSequence := make([]ProposedEntry, len(entries)), rootSession.firstSequence
	for i, content := range entries {
		if err := epcis.CheckEvents(content.Events...); err != nil {
			return nil, err
		}
		if content.Signatures, content.Events = nil, cloneWithCanonicalKeys(content.Events); content.ValidateFields() != nil {
			return nil, content.ValidateFields()
		}
		if content.Kind.NeedsGrant() {
			content = rootSession.addHeader(content, nextSequence)
			nextSequence++
		}
		proposed[i] = ProposedEntry{Shard: shard, ShardID: state.shardID, Genesis: definition.Genesis, Entry: content}
	}
	return proposed, nil
}

// Sign adds signer's signature to every entry.
func (p *Proposal) Sign(signer *entry.Signer) {
	for i := range p.Entries {
		p.Entries[i].Entry.Sign(p.Entries[i].ShardID, signer)
	}
}

// SaveProposal atomically replaces the file at path.
func SaveProposal(path string, proposal *Proposal) error {
	file := proposalFile{fileHeader: fileHeader{fileVersion}, Geneses: map[entry.Hash][]byte{}, Scope: proposal.Scope}
	for _, proposed := range proposal.Entries {
		if len(proposed.Genesis) > 0 {
			file.Geneses[proposed.ShardID] = proposed.Genesis
		}
		if len(proposed.Entry.Signatures) == 0 {
			proposed.Entry.Signatures = make([]entry.Signature, 1)
		}
		file.Entries = append(file.Entries, proposalFileEntry{Shard: proposed.Shard, ShardID: proposed.ShardID, Entry: proposed.Entry.Encode()})
	}
	return writeJSONFile(path, file)
}

// LoadProposal reads the file of SaveProposal.
func LoadProposal(path string) (*Proposal, error) {
	var file proposalFile
	if err := readJSONFile("proposal", path, &file); err != nil {
		return nil, err
	}
	proposal := Proposal{Scope: file.Scope}
	for i, saved := range file.Entries {
		decoded, err := entry.Decode(saved.Entry)
		if err != nil {
			return nil, entry.Errorf(entry.CodeInvalidArgument, "entry %d of proposal file %s: %v", i, path, err)
		}
		genesis := file.Geneses[saved.ShardID]
		if len(genesis) > 0 && !isGenesisOf(genesis, saved.Shard, saved.ShardID) {
			return nil, entry.Errorf(entry.CodeInvalidProof, "entry %d of proposal file %s names shard %.80q, which is not the name of shard ID %s; the file was altered", i, path, saved.Shard, saved.ShardID)
		}
		decoded.Signatures = slices.DeleteFunc(decoded.Signatures, func(signature entry.Signature) bool { return signature == entry.Signature{} })
		digest := decoded.ComputeDigest(saved.ShardID)
		for _, signature := range decoded.Signatures {
			if !signature.PublicKey.Verify(digest[:], signature.Value) {
				return nil, entry.Errorf(entry.CodeInvalidProof, "entry %d of proposal file %s has an invalid signature for key %s; the file was altered", i, path, signature.PublicKey)
			}
		}
		proposal.Entries = append(proposal.Entries, ProposedEntry{Shard: saved.Shard, ShardID: saved.ShardID, Entry: *decoded, Genesis: genesis})
	}
	return &proposal, nil
}

func isGenesisOf(genesis []byte, name entry.ShardName, shardID entry.Hash) bool {
	decoded, err := entry.Decode(genesis)
	return err == nil && decoded.Kind == entry.KindGenesis && decoded.Genesis.Name == name && entry.ComputeShardID(genesis) == shardID
}

// SubmitProposal submits each shard's entries in order, and returns one result for each entry.
// Submitting again is safe, and finishes what an earlier call left undone. The results are those of Submit,
// since any holder of a copy may have sent the entries.
func (c *Client) SubmitProposal(ctx context.Context, proposal *Proposal) []Result {
	results := make([]Result, len(proposal.Entries))
	indexes := map[entry.ShardName][]int{}
	for i, proposed := range proposal.Entries {
		if len(proposed.Entry.Signatures) == 0 {
			results[i] = newFailedResult(entry.Errorf(entry.CodeThresholdNotMet, "entry %d has no signature; add them with 'chainlog sign'", i), false)
		} else {
			indexes[proposed.Shard] = append(indexes[proposed.Shard], i)
		}
	}
	MapShards(slices.Collect(maps.Keys(indexes)), func(shard entry.ShardName) (_ struct{}) {
		var entries []*entry.Entry
		for _, index := range indexes[shard] {
			entries = append(entries, &proposal.Entries[index].Entry)
		}
		for i, result := range c.submitPaced(ctx, shard, entries) {
			if i > 0 && result.Outcome == Unknown && results[indexes[shard][i-1]].Outcome == Refused && continuesSession(entries[i-1].Encode(), entries[i].Encode()) {
				result = newFailedResult(entry.Errorf(entry.CodeSequenceGap, "entry %d was refused before this one", indexes[shard][i-1]), false)
			}
			results[indexes[shard][i]] = result
		}
		return
	})
	revocations := map[entry.Hash]*entry.Entry{}
	for _, proposed := range proposal.Entries {
		if proposed.Entry.RevokeKey != nil && !hasFailure(results) {
			revocations[proposed.Entry.ComputeDigest(entry.Hash{})] = &proposed.Entry
		}
	}
	for _, signed := range revocations {
		c.forwardRevocation(ctx, signed)
	}
	return results
}

// SubmitProposalFile is SubmitProposal, and ignores the path.
func (c *Client) SubmitProposalFile(ctx context.Context, _ string, proposal *Proposal) []Result {
	return c.SubmitProposal(ctx, proposal)
}

// IsSequenceUsed reports whether the shard has an entry with the sequence number of proposed, so that
// submitting it returns its original receipt or a conflict.
func (c *Client) IsSequenceUsed(ctx context.Context, proposed ProposedEntry) (bool, error) {
	state, err := callOneReplica(ctx, c, proposed.Shard, func(ctx context.Context, endpoint Endpoint) (*writerState, error) {
		return c.callWriterState(ctx, proposed.Shard, newHeldGrantsQuery(c.signer.GetPublicKey()), endpoint.newAppendService().GetWriterState)
	})
	if err != nil {
		return false, err
	}
	return proposed.Entry.Grant == entry.RootGrant && slices.ContainsFunc(state.rootStreams, func(stream *api.StreamState) bool {
		return stream.GetStream() == uint32(proposed.Entry.Stream) && stream.GetNextSequence() > proposed.Entry.Sequence
	}), nil
}
