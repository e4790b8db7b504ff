package client

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// sentEntry is what the check of a receipt needs to know about the entry that was sent.
type sentEntry struct {
	digest     entry.Hash
	signatures []entry.Signature
	// data is the encoded entry. It is set only if Result.Proof is required.
	data []byte
	// condition is nil for an unconditional entry.
	condition *signedCondition
}

// verifyResponse returns the results of response, whose result i answers sent[i]. It is the only
// source of the outcome Saved for a sent entry: it fails unless each saved result puts that entry
// under a head that a majority of the replicas of the registry's shard signed, and each failed
// condition its fallback.
func (c *Client) verifyResponse(ctx context.Context, shard *sharedShard, response *api.AppendResponse, sent []sentEntry) ([]Result, error) {
	messages := response.GetResults()
	results, claims := make([]Result, len(messages)), make([]receiptClaim, 0, len(messages))
	var previous entry.Hash
	for i, message := range messages {
		claim := receiptClaim{message: message, sent: sent[i], result: &results[i], previous: previous}
		if message.GetOutcome() != api.Outcome_OUTCOME_SAVED {
			if results[i] = decodeFailure(message); !results[i].hasUsedSequence() {
				continue
			}
			condition := sent[i].condition
			if condition == nil {
				return nil, entry.Errorf(entry.CodeInvalidProof, "the result for id %d is a failed condition, and the entry has none", message.GetId())
			}
			if !condition.hasFallback() {
				// Unlike after entry.CodeConditionFailed, the sequence number is still unused.
				results[i].Err = entry.Errorf(entry.CodeUnsafeChange, "%s", entry.AsError(results[i].Err).Message)
				continue
			}
			if condition.countryPosition != 0 {
				failure := *entry.AsError(results[i].Err)
				failure.LastPosition += condition.countryPosition
				failure.Message += fmt.Sprintf("; both exclude position %d of the country's shard", condition.countryPosition)
				results[i].Err = &failure
			}
			// The fallback is verified like any entry, but its receipt goes to no caller.
			claim.sent, claim.result = sentEntry{digest: condition.fallbackDigest, signatures: []entry.Signature{condition.fallbackSignature}}, new(Result)
		}
		if err := claim.computeResult(shard.name); err != nil {
			return nil, err
		}
		claims, previous = append(claims, claim), claim.result.Receipt.ChainHash
	}
	if len(claims) == 0 {
		return results, nil
	}
	slices.SortFunc(claims, func(a, b receiptClaim) int { return cmp.Compare(a.message.GetPosition(), b.message.GetPosition()) })
	leaves := make([]proof.Leaf, len(claims))
	for i := range claims {
		leaves[i] = proof.Leaf{Position: claims[i].result.Receipt.Position, ChainHash: claims[i].result.Receipt.ChainHash}
	}
	var paths [][]entry.Hash
	if slices.ContainsFunc(claims, func(claim receiptClaim) bool { return claim.sent.data != nil }) {
		paths = make([][]entry.Hash, len(claims))
	}
	message := response.GetProof()
	root, err := proof.ComputeMultiproofRoot(message.GetSubtreeHashes(), leaves, message.GetHeadSize(), paths)
	if err != nil {
		return nil, err
	}
	// The signatures of a head that is kept must be valid themselves.
	if paths == nil && shard.verifiedHeads.contains(message.GetHeadSize(), root) {
		return results, nil
	}
	head, snapshot, err := c.verifyReceiptHead(ctx, shard.name, message, root)
	var header verifier.FileHeader
	if len(paths) > 0 && err == nil {
		header = verifier.NewFileHeader(verifier.FormatReceipt, shard.name, snapshot.log)
	}
	for i := 0; i < len(paths) && err == nil; i++ {
		if claims[i].sent.data != nil {
			err = claims[i].attachProof(header, head, paths[i])
		}
	}
	if err != nil {
		return nil, err
	}
	shard.verifiedHeads.add(head.Size, root)
	return results, nil
}

// verifyReceiptHead returns the head of message with the registry under which a majority signed it. It waits
// for the node's longer registry only if the Client's copy does not suffice, so that a new entry there does
// not delay the receipts of all writers by a handshake each.
func (c *Client) verifyReceiptHead(ctx context.Context, shard entry.ShardName, message *api.ReceiptProof, root entry.Hash) (proof.Head, *registrySnapshot, error) {
	for minPosition := uint64(0); ; minPosition = message.GetRegistryPosition() {
		snapshot, err := c.cluster.loadRegistryForHead(ctx, shard, minPosition)
		if err != nil {
			return proof.Head{}, nil, err
		}
		definition, _ := snapshot.state.GetShard(shard)
		head, err := transport.DecodeReceiptHead(message, definition.Origin, root)
		if err == nil {
			err = snapshot.state.VerifyHead(shard, head)
		}
		// A faulty node can answer the update with a registry that is still too short.
		if minPosition != 0 || snapshot.reaches(message.GetRegistryPosition()) {
			return head, snapshot, err
		}
		// The check also closes the connection of the update below.
		if c.cluster.requestRegistryCheck(shard.GetCountry()); err == nil {
			return head, snapshot, nil
		}
	}
}

// receiptClaim is a node's statement that it saved an entry.
type receiptClaim struct {
	message *api.AppendResult
	sent    sentEntry
	result  *Result
	// previous is the chain hash at the position before.
	previous entry.Hash
}

// computeResult sets the result that holds if the claim is true.
func (c *receiptClaim) computeResult(shard entry.ShardName) (err error) {
	copy(c.previous[:], c.message.GetPreviousChainHash())
	if encoded := c.message.GetSignatures(); len(encoded) > 0 {
		c.sent.signatures, err = transport.DecodeSignatures(encoded)
	}
	chainHash := entry.ComputeChainHash(c.previous, c.message.GetPosition(), c.message.GetTimestamp(), c.sent.digest, c.sent.signatures)
	*c.result = Result{Outcome: Saved, Receipt: Receipt{Shard: shard, Position: c.message.GetPosition(), ChainHash: chainHash}}
	return err
}

func (c *receiptClaim) attachProof(header verifier.FileHeader, head proof.Head, path []entry.Hash) error {
	record := entry.Record{Position: c.message.GetPosition(), Timestamp: c.message.GetTimestamp(), Data: c.sent.data}
	if len(c.message.GetSignatures()) > 0 {
		saved, err := entry.Decode(record.Data)
		if err != nil {
			return err
		}
		saved.Signatures = c.sent.signatures
		record.Data = saved.Encode()
	}
	c.result.Proof = &verifier.ReceiptFile{FileHeader: header, Head: head, Record: verifier.ProvedRecord{Record: record, PreviousChainHash: c.previous, InclusionPath: path}}
	return nil
}

// decodeFailure returns the result of an attempt that was not saved. An answer that it cannot decode is Unknown.
func decodeFailure(message *api.AppendResult) Result {
	switch {
	case message.GetError().GetCode() == "":
		return Result{Outcome: Unknown, Err: entry.Errorf(entry.CodeMalformedFrame, "the result for id %d has neither a receipt nor an error code", message.GetId())}
	case message.GetOutcome() == api.Outcome_OUTCOME_REFUSED:
		return Result{Outcome: Refused, Err: transport.DecodeError(message.GetError())}
	}
	return Result{Outcome: Unknown, Err: transport.DecodeError(message.GetError())}
}

// headCache holds the heads that were last verified, which the Writers of one Client receive together.
type headCache struct {
	mutex     sync.Mutex
	heads     [16]cachedHead
	nextIndex int
}

type cachedHead struct {
	size uint64
	root entry.Hash
}

func (c *headCache) contains(size uint64, root entry.Hash) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Contains(c.heads[:], cachedHead{size, root})
}

func (c *headCache) add(size uint64, root entry.Hash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.heads[c.nextIndex], c.nextIndex = cachedHead{size, root}, (c.nextIndex+1)%len(c.heads)
}

// CheckReceipt checks that receipt is in its shard's current chain. It needs no permission. If a
// majority of the replicas shows that it is not, as after a restore from an older backup, the error
// has entry.CodeChainMismatch.
func (c *Client) CheckReceipt(ctx context.Context, receipt Receipt) error {
	head, err := c.GetConfirmedHead(ctx, receipt.Shard, 0)
	if err != nil {
		return err
	}
	return c.checkReceiptInHead(ctx, receipt, head)
}

// checkReceiptInHead is CheckReceipt for a verified head.
func (c *Client) checkReceiptInHead(ctx context.Context, receipt Receipt, head proof.Head) error {
	if receipt.Position > 0 && receipt.Position <= head.Size {
		leafHash, err := CallReplicas(ctx, c, receipt.Shard, func(ctx context.Context, endpoint Endpoint) (entry.Hash, error) {
			return fetchLeafHash(ctx, endpoint, receipt.Shard, receipt.Position, head)
		})
		if err != nil || leafHash == proof.HashLeaf(receipt.ChainHash[:]) {
			return err
		}
	}
	return entry.Errorf(entry.CodeChainMismatch, "the chain of shard %s, which has size %d, does not have chain hash %s at position %d",
		receipt.Shard, head.Size, receipt.ChainHash, receipt.Position)
}

// fetchLeafHash returns the leaf hash at position that endpoint proves into head.
func fetchLeafHash(ctx context.Context, endpoint Endpoint, shard entry.ShardName, position uint64, head proof.Head) (entry.Hash, error) {
	request := &api.GetLeafProofRequest{Shard: string(shard), Position: position, TreeSize: head.Size}
	response, err := endpoint.newReadService().GetLeafProof(ctx, connect.NewRequest(request))
	if err != nil {
		return entry.Hash{}, err
	}
	hashes, err := transport.DecodeProofPath("leaf_hash and inclusion_proof", append([][]byte{response.Msg.GetLeafHash()}, response.Msg.GetInclusionProof()...))
	if err != nil {
		return entry.Hash{}, err
	}
	return hashes[0], proof.CheckLeafInclusion(hashes[1:], position, hashes[0], head.Size, head.Root)
}

// GetReceiptPath returns the file in directory that SaveReceipt writes for receipt.
func GetReceiptPath(directory string, receipt Receipt) string {
	return filepath.Join(directory, fmt.Sprintf("%s.%d.%x.json", strings.ReplaceAll(string(receipt.Shard), "/", "."), receipt.Position, receipt.ChainHash[:8]))
}

// SaveReceipt durably writes result.Proof to directory, which must exist. The file holds the entry's content.
func SaveReceipt(directory string, result Result) error {
	if result.Proof == nil {
		return entry.Errorf(entry.CodeInvalidArgument, "the result with outcome %s has no Proof; set WriterOptions.KeepProofs", result.Outcome)
	}
	if err := fileutil.WriteJSON(GetReceiptPath(directory, result.Receipt), result.Proof, 0o600); err != nil {
		return entry.Errorf(entry.CodeInternal, "the entry is saved at position %d, but its receipt file is not written: %v", result.Receipt.Position, err)
	}
	return nil
}
