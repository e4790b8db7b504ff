package client

import (
	"cmp"
	"context"
	"reflect"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

const (
	// maxConcurrentShards and maxConcurrentLookups bound the fan-out of one administrative call.
	maxConcurrentShards  = 16
	maxConcurrentLookups = 32
)

// AppendEntries signs entries of any kind with the Client's key, and appends them in order. It
// returns one result for each. A refused entry does not stop those after it.
func (c *Client) AppendEntries(ctx context.Context, shard entry.ShardName, entries ...entry.Entry) []Result {
	return AppendEntriesUnder(ctx, c, shard, 0, entries...)
}

// AppendEntriesUnder is [Client.AppendEntries] with WriterOptions.Grant.
func AppendEntriesUnder(ctx context.Context, c *Client, shard entry.ShardName, grant uint64, entries ...entry.Entry) []Result {
	writer := c.NewWriter(shard, WriterOptions{Grant: grant, isDirect: true})
	results := make([]Result, len(entries))
	var pacer erasurePacer
	for i := range entries {
		pacer.waitToSend(ctx, &entries[i])
		onResult := func(result Result) {
			results[i] = result
			pacer.addResult(result)
		}
		if err := writer.AppendEntryAsync(ctx, entries[i], onResult); err != nil {
			results[i] = newFailedResult(entry.AsError(err), false)
		}
	}
	if writer.Flush(ctx) != nil {
		writer.cancel(getContextError(ctx))
	}
	writer.Close()
	return results
}

func (c *Client) appendEntry(ctx context.Context, shard entry.ShardName, content entry.Entry) (Receipt, error) {
	result := c.AppendEntries(ctx, shard, content)[0]
	return result.Receipt, result.Err
}

// getAgreedGrants returns a state whose grants a majority confirms, so that one replica can
// neither hide a grant from a revocation nor substitute another key's.
func (c *Client) getAgreedGrants(ctx context.Context, shard entry.ShardName, query stateQuery) (*writerState, error) {
	states, err := c.listAgreedStates(ctx, shard, query, isSameRevokedKey)
	if err != nil {
		return nil, err
	}
	return states[0], nil
}

// listAgreedStates returns the answers of a majority that agree on the grants, and by isSameDescription on the revoked key.
func (c *Client) listAgreedStates(ctx context.Context, shard entry.ShardName, query stateQuery, isSameDescription func(a, b *api.RevokedKey) bool) ([]*writerState, error) {
	query.allowDescendantsOnly = true
	return callMajority(ctx, c, shard, func(ctx context.Context, endpoint Endpoint) (*writerState, error) {
		return c.callWriterState(ctx, shard, query, endpoint.newAppendService().GetWriterState)
	}, func(a, b *writerState) bool {
		return a.revokedAt == b.revokedAt && a.inheritedCreator == b.inheritedCreator && isSameDescription(a.revokedKey, b.revokedKey) &&
			proto.Equal(a.successors, b.successors) && slices.EqualFunc(a.grants, b.grants, func(a, b HeldGrant) bool {
			return isSameHeldGrant(a, b) && (query.ignoreAcceptance || a.IsUnaccepted == b.IsUnaccepted)
		}) && slices.EqualFunc(a.formerGrants, b.formerGrants, func(a, b *api.FormerGrant) bool { return proto.Equal(a, b) })
	})
}

// isSameRevokedKey ignores the fields that describeRevokedKey merges.
func isSameRevokedKey(a, b *api.RevokedKey) bool {
	return a.GetCanSign() == b.GetCanSign() && a.GetTargetCount() == b.GetTargetCount() &&
		slices.EqualFunc(a.GetRevocations(), b.GetRevocations(), func(a, b *api.KeyRevocation) bool { return proto.Equal(a, b) })
}

// ListGrants returns the live grants that key holds in shard, in the order in which it received them, as a
// majority of the replicas report them. For another key than the Client's, it needs the read permission.
// With read-own instead, it returns only the grants that descend from the Client's.
func (c *Client) ListGrants(ctx context.Context, shard entry.ShardName, key entry.PublicKey) ([]HeldGrant, error) {
	return c.listGrants(ctx, shard, stateQuery{publicKey: key, includeUnaccepted: true})
}

// ListAcceptedGrants is ListGrants for the grants under which key signs by default. A replica that lacks
// history counts toward the majority if it confirms that key holds those that another replica lists.
// It fails with entry.CodeUnavailable if all that allow entries depend on a country's shard that does not answer its port.
func (c *Client) ListAcceptedGrants(ctx context.Context, shard entry.ShardName, key entry.PublicKey) ([]HeldGrant, error) {
	state, err := c.getAcceptedState(ctx, shard, key)
	if err != nil {
		return nil, err
	}
	if state.incompleteAcceptance != nil && !slices.ContainsFunc(state.grants, func(grant HeldGrant) bool { return !grant.Permissions.IsReadOnly() }) {
		return nil, state.incompleteAcceptance
	}
	return state.listDelegatedGrants(), nil
}

func (c *Client) getAcceptedState(ctx context.Context, shard entry.ShardName, key entry.PublicKey) (*writerState, error) {
	answers, err := callMajority(ctx, c, shard, func(ctx context.Context, endpoint Endpoint) (answer acceptanceAnswer, err error) {
		call := endpoint.newAppendService().GetWriterState
		answer.writerState, err = c.callWriterState(ctx, shard, stateQuery{publicKey: key}, call)
		if answer.hasHistory = err == nil; entry.GetCode(err) == entry.CodeUnavailable {
			answer.writerState, err = c.callWriterState(ctx, shard, newHeldGrantsQuery(key), call)
		}
		return answer, err
	}, areAnswersConsistent)
	if err != nil {
		return nil, err
	}
	return answers[slices.IndexFunc(answers, func(answer acceptanceAnswer) bool { return answer.hasHistory })].writerState, nil
}

// acceptanceAnswer has a key's accepted grants or, without hasHistory, all its live grants.
type acceptanceAnswer struct {
	*writerState
	hasHistory bool
}

// areAnswersConsistent reports whether one answer lists the accepted grants, and the other confirms them.
func areAnswersConsistent(a, b acceptanceAnswer) bool {
	if !a.hasHistory {
		a, b = b, a
	}
	confirmed := b.grants
	if !b.hasHistory {
		isAccepted := map[uint64]bool{}
		for _, grant := range a.grants {
			isAccepted[grant.Position] = true
		}
		confirmed = slices.DeleteFunc(slices.Clone(confirmed), func(grant HeldGrant) bool { return !isAccepted[grant.Position] })
	}
	return a.hasHistory && slices.EqualFunc(a.grants, confirmed, isSameHeldGrant)
}

// isSameHeldGrant ignores acceptance and streams.
func isSameHeldGrant(a, b HeldGrant) bool {
	return a.Position == b.Position && a.Parent == b.Parent && reflect.DeepEqual(a.Grant, b.Grant)
}

// newHeldGrantsQuery selects all live grants of key. A replica that lacks history can answer it.
func newHeldGrantsQuery(key entry.PublicKey) stateQuery {
	return stateQuery{publicKey: key, includeUnaccepted: true, ignoreAcceptance: true}
}

func (c *Client) listGrants(ctx context.Context, shard entry.ShardName, query stateQuery) ([]HeldGrant, error) {
	state, err := c.getAgreedGrants(ctx, shard, query)
	if err != nil {
		return nil, err
	}
	return state.listDelegatedGrants(), nil
}

// FindRevocation returns the position of the entry that revoked key's newest ended grant, or 0 if
// there is none or a checkpoint has pruned that grant. It needs the permission of ListGrants.
func (c *Client) FindRevocation(ctx context.Context, shard entry.ShardName, key entry.PublicKey) (uint64, error) {
	state, err := c.getAgreedGrants(ctx, shard, stateQuery{publicKey: key})
	if err != nil {
		return 0, err
	}
	return state.revokedAt, nil
}

// Grant issues grants, and returns one result for each. A receipt's position identifies the grant.
//
// If the Client has read or read-own, a key that already holds the same grant from the Client's key gets
// no second one: the result is the original receipt. A repeated call therefore finishes an interrupted one.
func (c *Client) Grant(ctx context.Context, shard entry.ShardName, grants ...entry.Grant) []Result {
	requests := make([]GrantRequest, len(grants))
	for i := range grants {
		requests[i].Grant = grants[i]
	}
	return c.IssueGrants(ctx, shard, requests...)
}

// GrantRequest is an argument of IssueGrants.
type GrantRequest struct {
	entry.Grant
	// ExpiryTolerance is how much earlier an otherwise equal grant may expire and still count as the same.
	ExpiryTolerance time.Duration
}

// IssueGrants is Grant for expiries that are computed from the present time, and so differ in a repeated call.
func (c *Client) IssueGrants(ctx context.Context, shard entry.ShardName, grants ...GrantRequest) []Result {
	results, err := c.FindEqualGrants(ctx, shard, grants)
	if err != nil && entry.GetCode(err) != entry.CodePermissionDenied {
		return slices.Repeat([]Result{newFailedResult(entry.AsError(err), false)}, len(grants))
	}
	var entries []entry.Entry
	for i := range grants {
		if results[i].Outcome == "" {
			entries = append(entries, entry.Entry{Kind: entry.KindGrant, NewGrant: &grants[i].Grant})
		}
	}
	appended := c.AppendEntries(ctx, shard, entries...)
	for i := range results {
		if results[i].Outcome == "" {
			results[i], appended = appended[0], appended[1:]
		}
	}
	return results
}

// FindEqualGrants returns the receipt of each grant that its key already holds from a grant of the
// Client's key, and a zero Result for the others.
func (c *Client) FindEqualGrants(ctx context.Context, shard entry.ShardName, grants []GrantRequest) ([]Result, error) {
	results := make([]Result, len(grants))
	own, err := c.ListAcceptedGrants(ctx, shard, c.signer.GetPublicKey())
	if err != nil {
		return results, err
	}
	isIssuer := map[uint64]bool{}
	for _, grant := range own {
		isIssuer[grant.Position] = true
	}
	lookups, lookupCtx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxConcurrentLookups)
	for i := range grants {
		lookups.Go(func() error {
			held, err := c.listGrants(lookupCtx, shard, newHeldGrantsQuery(grants[i].PublicKey))
			for _, grant := range slices.Backward(held) {
				if err == nil && results[i].Outcome == "" && isIssuer[grant.Parent] && isSameGrant(&grant.Grant, &grants[i]) {
					results[i], err = c.getGrantReceipt(lookupCtx, shard, grant)
				}
			}
			return err
		})
	}
	return results, lookups.Wait()
}

// getGrantReceipt returns a zero Result if held was rotated to its key, which has not accepted it.
func (c *Client) getGrantReceipt(ctx context.Context, shard entry.ShardName, held HeldGrant) (Result, error) {
	record, err := c.GetRecord(ctx, shard, held.Position)
	if err != nil {
		return Result{}, err
	}
	if issued := record.Entry.NewGrant; issued == nil || issued.PublicKey != held.PublicKey && issued.PublicKey != held.PublicKey.DerivePendingKey() {
		accepted, err := c.ListAcceptedGrants(ctx, shard, held.PublicKey)
		if !slices.ContainsFunc(accepted, func(grant HeldGrant) bool { return grant.Position == held.Position }) {
			return Result{}, err
		}
	}
	return Result{Outcome: Saved, Receipt: Receipt{Shard: shard, Position: record.Position, ChainHash: record.ChainHash}}, nil
}

// isSameGrant reports whether held makes requested redundant.
func isSameGrant(held *entry.Grant, requested *GrantRequest) bool {
	return held.Subject == requested.Subject && held.Permissions == requested.Permissions && held.Depth == requested.Depth &&
		slices.Equal(held.TypePrefixes, requested.TypePrefixes) &&
		held.ExpiresAt <= requested.ExpiresAt && held.ExpiresAt >= requested.ExpiresAt-requested.ExpiryTolerance.Microseconds()
}

// PlanRevocation returns the entries that revoke every live grant of key, for AppendEntries or
// Prepare. It returns none if the key holds none, so a repeated revocation finishes an interrupted
// one. The latest grant is first, because revoking an ancestor would end it too. Unlike Revoke, they bar no new grant.
func (c *Client) PlanRevocation(ctx context.Context, shard entry.ShardName, key entry.PublicKey) ([]entry.Entry, error) {
	grants, err := c.listGrants(ctx, shard, newHeldGrantsQuery(key))
	slices.SortFunc(grants, func(a, b HeldGrant) int { return cmp.Compare(b.Position, a.Position) })
	var entries []entry.Entry
	for _, grant := range grants {
		entries = append(entries, entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: grant.Position}})
	}
	return entries, err
}

// PlanRotation is PlanRevocation for the entries that move the live grants that oldKey has accepted to
// newKey. They keep their order, so newKey signs under the same one.
//
// While a port cannot learn which grants oldKey has accepted, it adds those that the Client's key has issued. The
// rotation of any other would make newKey accept it.
func (c *Client) PlanRotation(ctx context.Context, shard entry.ShardName, oldKey, newKey entry.PublicKey) ([]entry.Entry, error) {
	// Unlike ListAcceptedGrants, this lets no single replica omit a grant.
	state, err := c.getAgreedGrants(ctx, shard, stateQuery{publicKey: oldKey})
	if err != nil {
		return nil, err
	}
	grants := state.listDelegatedGrants()
	if failure := state.incompleteAcceptance; failure != nil {
		if grants, err = c.addIssuedGrants(ctx, shard, oldKey, grants); err != nil {
			return nil, err
		}
		if len(grants) == 0 {
			return nil, entry.Errorf(failure.Code, "%s; select the key's own grant with --grant, or let its issuer rotate it", failure.Message)
		}
	}
	var entries []entry.Entry
	for _, grant := range grants {
		entries = append(entries, entry.Entry{Kind: entry.KindRotate, Rotate: &entry.Rotate{Grant: grant.Position, PublicKey: newKey}})
	}
	return entries, nil
}

// addIssuedGrants returns the live grants of key that are in accepted, or whose parent the Client's key holds.
func (c *Client) addIssuedGrants(ctx context.Context, shard entry.ShardName, key entry.PublicKey, accepted []HeldGrant) ([]HeldGrant, error) {
	issuers, err := c.listGrants(ctx, shard, newHeldGrantsQuery(c.signer.GetPublicKey()))
	if err != nil {
		return nil, err
	}
	isAccepted, isIssuer := map[uint64]bool{}, map[uint64]bool{}
	for _, grant := range accepted {
		isAccepted[grant.Position] = true
	}
	for _, grant := range issuers {
		isIssuer[grant.Position] = true
	}
	held, err := c.listGrants(ctx, shard, newHeldGrantsQuery(key))
	return slices.DeleteFunc(held, func(grant HeldGrant) bool { return !isAccepted[grant.Position] && !isIssuer[grant.Parent] }), err
}

// Attest appends the statement that the Client's key computed a snapshot.
func (c *Client) Attest(ctx context.Context, shard entry.ShardName, attest entry.Attest) (Receipt, error) {
	return c.appendEntry(ctx, shard, entry.Entry{Kind: entry.KindAttest, Attest: &attest})
}

// Configure applies changes to a country's registry, all or none. After it succeeds, the Client
// routes by the changed registry.
func (c *Client) Configure(ctx context.Context, country string, changes ...entry.Change) (Receipt, error) {
	receipt, err := c.appendEntry(ctx, entry.GetRegistryName(country), entry.Entry{Kind: entry.KindConfigure, Configure: &entry.Configure{Changes: changes}})
	if err == nil {
		// The entry is saved whatever happens here, and the background update would fetch it too.
		_, _ = c.cluster.getRegistry(ctx, country, receipt.Position)
	}
	return receipt, err
}

// CreateCheckpoint has the shard's leader append a checkpoint now.
func (c *Client) CreateCheckpoint(ctx context.Context, shard entry.ShardName) (Receipt, error) {
	return c.EnsureCheckpoint(ctx, shard, 0)
}

// EnsureCheckpoint is CreateCheckpoint that returns an existing checkpoint if one follows afterPosition, which is not 0.
func (c *Client) EnsureCheckpoint(ctx context.Context, shard entry.ShardName, afterPosition uint64) (Receipt, error) {
	receipt, err := callOneReplica(ctx, c, shard, func(ctx context.Context, endpoint Endpoint) (Receipt, error) {
		service := transport.NewAdminClient(endpoint.HTTPClient, endpoint.URL)
		response, err := service.CreateCheckpoint(ctx, connect.NewRequest(&api.CreateCheckpointRequest{Shard: string(shard), AfterPosition: afterPosition}))
		if err != nil {
			return Receipt{}, err
		}
		chainHash, err := transport.DecodeHash("chain_hash", response.Msg.GetChainHash())
		return Receipt{Shard: shard, Position: response.Msg.GetPosition(), ChainHash: chainHash}, err
	})
	if err == nil {
		err = c.CheckReceipt(ctx, receipt)
	}
	return receipt, err
}

// MapShards runs call for several shards at once, and returns its results in the order of shards.
// With ResolveShards it applies a change to a whole country, where no shard waits for another.
func MapShards[T any](shards []entry.ShardName, call func(entry.ShardName) T) []T {
	results := make([]T, len(shards))
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentShards)
	for i, shard := range shards {
		calls.Go(func() error {
			results[i] = call(shard)
			return nil
		})
	}
	_ = calls.Wait() // No function of the group fails.
	return results
}
