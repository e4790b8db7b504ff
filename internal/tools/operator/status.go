// Package operator reports on a running country and changes it: it adds, drains and removes nodes,
// and creates and moves shards. Every step is an entry of the registry, so an operation that was
// interrupted continues when it is run again.
package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// probeTimeout is how long a node may take to report its status before it counts as unreachable.
const probeTimeout = 2 * time.Second

// The replica states that this package acts on. Nodes report others too.
const (
	StateLeader      = "leader"
	StateFollower    = "follower"
	StateUnreachable = "unreachable"
	// stateStarting is that of a replica which its node has not opened yet.
	stateStarting    = "starting"
	stateCandidate   = "candidate"
	stateUnconfirmed = "unconfirmed"
	stateStale       = "stale"
)

// Problem is a condition that an operator should know about, and what to do about it.
type Problem struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	Remedy  string `json:"remedy"`
}

// ReplicaStatus is the state of one replica, as its own node reports it.
type ReplicaStatus struct {
	Name  string `json:"name"`
	State string `json:"state"`
	// Lag is the number of positions by which the replica trails the shard.
	Lag uint64 `json:"lag"`

	node   entry.Node
	report *api.ShardStatus // nil if the node is unreachable or has not opened the replica
	// latestPosition is the position in report, or in a later answer of the node.
	latestPosition uint64
	history        historyMatch
	// maxFeatureLevel is that of the node's release, or 0.
	maxFeatureLevel uint32
}

func (r ReplicaStatus) isVoting() bool { return r.State == StateLeader || r.State == StateFollower }

// ShardStatus combines the reports of a shard's replicas. They are not signed, so it suits
// monitoring and proves nothing.
type ShardStatus struct {
	Shard entry.ShardName `json:"shard"`
	// Leader is the name of the leader's node, or empty.
	Leader    string          `json:"leader"`
	Position  uint64          `json:"position"`
	ChainHash entry.Hash      `json:"chain_hash"`
	Replicas  []ReplicaStatus `json:"replicas"`
	// Epoch is the number of the last recovery in the history that ends at Position, or 0.
	Epoch uint64 `json:"epoch,omitempty"`
	// UnderReplicated lists the ranges of which the nodes that answer hold fewer copies than the shard has replicas.
	UnderReplicated []RangeCopies `json:"under_replicated,omitempty"`
	// Problems includes those of the replicas' nodes, and for a registry those of the queried nodes without a replica.
	Problems []Problem `json:"problems"`
	// Overload is set while appends wait for admission.
	Overload *Overload `json:"overload,omitempty"`
	// LacksHoldRule reports that any grant with append places and releases holds, although the feature level has the hold rule.
	LacksHoldRule bool `json:"lacks_hold_rule,omitempty"`
	// Upgrade is set for the registry in the status of a country below the latest feature level.
	Upgrade *UpgradeStatus `json:"upgrade,omitempty"`

	legalHolds *api.LegalHoldCounts
}

// IsFullyReplicated reports whether the shard has a leader, and all its replicas vote and hold the
// whole history.
func (s *ShardStatus) IsFullyReplicated() bool {
	return s.Leader != "" && s.Position > 0 && !slices.ContainsFunc(s.Replicas, func(replica ReplicaStatus) bool {
		return !replica.isVoting() || replica.report.FirstPosition > entry.GenesisPosition
	})
}

// IsCopyingSnapshots reports whether a replica has yet to fetch its peers' snapshots since it started.
func (s *ShardStatus) IsCopyingSnapshots() bool {
	return slices.ContainsFunc(s.Replicas, func(replica ReplicaStatus) bool { return replica.report.GetIsCopyingSnapshots() })
}

// clusterState is a country's registry, and the answers of some of its nodes.
type clusterState struct {
	registry *registry.State
	reports  map[uint16]*api.GetStatusResponse // by node number; unreachable nodes are absent
	errs     map[uint16]error
	// laterReports holds the answers to refreshTrailingReplicas.
	laterReports map[uint16]*api.GetStatusResponse
	// connectionProblems holds the results of diagnoseConnection.
	connectionProblems map[uint16][]Problem
	// historyMatches holds the results of compareHistories for elements of reports.
	historyMatches map[*api.ShardStatus]historyMatch
	// hasDivergedVoter has the shards whose position no stale replica may determine.
	hasDivergedVoter map[entry.ShardName]bool
}

// fetchNodeStates asks nodes concurrently about shards, or about all their shards if there are none.
func fetchNodeStates(ctx context.Context, logClient *client.Client, state *registry.State, nodes []entry.Node, shards ...string) *clusterState {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	result := &clusterState{state, make(map[uint16]*api.GetStatusResponse), make(map[uint16]error), make(map[uint16]*api.GetStatusResponse), make(map[uint16][]Problem), nil, nil}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(func() {
			var response *connect.Response[api.GetStatusResponse]
			service, err := getAdminService(ctx, logClient, state.GetCountry(), node.Name)
			if err == nil {
				response, err = service.GetStatus(ctx, connect.NewRequest(&api.GetStatusRequest{Shards: shards}))
			}
			problems := diagnoseConnection(ctx, state, node, logClient.GetNodeAddress(state.GetCountry(), node), err == nil)
			mutex.Lock()
			defer mutex.Unlock()
			result.connectionProblems[node.Number] = problems
			if err != nil {
				result.errs[node.Number] = err
			} else {
				result.reports[node.Number] = response.Msg
			}
		})
	}
	group.Wait()
	return result
}

func getAdminService(ctx context.Context, logClient *client.Client, country, nodeName string) (apiconnect.AdminServiceClient, error) {
	endpoint, err := logClient.GetEndpoint(ctx, country, nodeName)
	if err != nil {
		return nil, err
	}
	return transport.NewAdminClient(endpoint.HTTPClient, endpoint.URL), nil
}

// getRegistry is Client.GetRegistry, but waits only briefly for a registry without a majority.
func getRegistry(ctx context.Context, logClient *client.Client, country string) (*registry.State, error) {
	if _, err := logClient.GetCachedRegistry(ctx, country); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return logClient.GetRegistry(ctx, country)
}

func fetchCountryState(ctx context.Context, logClient *client.Client, country string) (*clusterState, error) {
	state, err := getRegistry(ctx, logClient, country)
	if err != nil {
		return nil, err
	}
	return fetchNodeStates(ctx, logClient, state, state.ListNodes()), nil
}

// GetCountryStatus returns the status of every shard of a country, its registry included.
func GetCountryStatus(ctx context.Context, logClient *client.Client, country string) ([]ShardStatus, error) {
	cluster, err := fetchCountryState(ctx, logClient, country)
	if err != nil {
		return nil, err
	}
	cluster.compareHistories(ctx, logClient, cluster.registry.ListShards()...)
	cluster.refreshTrailingReplicas(ctx, logClient, cluster.registry.ListShards()...)
	var statuses []ShardStatus
	for _, shard := range cluster.registry.ListShards() {
		status := cluster.getShardStatus(shard)
		if shard.Name.IsRegistry() && cluster.registry.GetFeatureLevel() < entry.LatestFeatureLevel {
			status.Upgrade = new(cluster.getUpgradeStatus())
		}
		statuses = append(statuses, status)
	}
	addLegalHoldProblems(statuses)
	return statuses, nil
}

// GetShardStatus returns the status of one shard.
func GetShardStatus(ctx context.Context, logClient *client.Client, name entry.ShardName) (ShardStatus, error) {
	cluster, shard, err := fetchShardState(ctx, logClient, name)
	if err != nil {
		return ShardStatus{}, err
	}
	cluster.compareHistories(ctx, logClient, shard)
	cluster.refreshTrailingReplicas(ctx, logClient, shard)
	statuses := []ShardStatus{cluster.getShardStatus(shard)}
	addLegalHoldProblems(statuses)
	return statuses[0], nil
}

// fetchShardState asks the shard's replicas about the shard.
func fetchShardState(ctx context.Context, logClient *client.Client, name entry.ShardName) (*clusterState, registry.ShardDefinition, error) {
	state, err := getRegistry(ctx, logClient, name.GetCountry())
	if err != nil {
		return nil, registry.ShardDefinition{}, err
	}
	shard, err := findShard(state, name)
	if err != nil {
		return nil, shard, err
	}
	return fetchNodeStates(ctx, logClient, state, state.ListReplicaNodes(name), string(name)), shard, nil
}

func findShard(state *registry.State, name entry.ShardName) (registry.ShardDefinition, error) {
	shard, found := state.GetShard(name)
	if !found {
		return shard, entry.Errorf(entry.CodeUnknownShard, "the registry has no shard %s; 'chainlog status' lists the shards", name)
	}
	return shard, nil
}

// findShardReport returns the part of nodeReport, which may be nil, about one shard, or nil.
func findShardReport(nodeReport *api.GetStatusResponse, name entry.ShardName) *api.ShardStatus {
	for _, report := range nodeReport.GetShards() {
		if report.Shard == string(name) {
			return report
		}
	}
	return nil
}

func (s *clusterState) getShardStatus(shard registry.ShardDefinition) ShardStatus {
	status := ShardStatus{Shard: shard.Name, Problems: []Problem{}}
	var highestTerm uint64
	for _, node := range s.registry.ListReplicaNodes(shard.Name) {
		replica := ReplicaStatus{Name: node.Name, State: StateUnreachable, node: node, maxFeatureLevel: s.reports[node.Number].GetMaxFeatureLevel()}
		if nodeReport, isReachable := s.reports[node.Number]; isReachable {
			replica.State = stateStarting
			if replica.report = findShardReport(nodeReport, shard.Name); replica.report != nil {
				replica.latestPosition = max(replica.report.Position, findShardReport(s.laterReports[node.Number], shard.Name).GetPosition())
				replica.State = replica.report.State
			}
		}
		if replica.isVoting() {
			highestTerm = max(highestTerm, replica.report.Term)
		}
		status.Replicas = append(status.Replicas, replica)
	}
	// A leader that is cut off keeps its claim for a moment, so the claim alone does not count.
	var leaderReport *api.ShardStatus
	for _, replica := range status.Replicas {
		if replica.State == StateLeader && replica.report.Term == highestTerm && status.hasVotingMajority(shard) {
			status.Leader, leaderReport = replica.Name, replica.report
		}
	}
	hasServedHistory := slices.ContainsFunc(status.Replicas, func(replica ReplicaStatus) bool {
		return replica.report.GetPosition() > 0 && !s.isWithheld(shard, replica)
	})
	for _, replica := range status.Replicas {
		if hasServedHistory && s.isWithheld(shard, replica) || replica.State == stateStale && s.hasDivergedVoter[shard.Name] {
			continue
		}
		isLater := cmp.Or(cmp.Compare(replica.report.GetEpoch(), status.Epoch), cmp.Compare(replica.report.GetPosition(), status.Position)) > 0
		if isLater && (status.Leader == "" || replica.isVoting()) {
			status.Epoch, status.Position = replica.report.Epoch, replica.report.Position
			copy(status.ChainHash[:], replica.report.ChainHash)
			status.legalHolds = replica.report.LegalHolds
			status.LacksHoldRule = !replica.report.HasHoldRule && s.registry.GetFeatureLevel() >= entry.KindHoldRule.GetFeatureLevel()
		}
	}
	for index := range status.Replicas {
		status.Replicas[index].setLag(status.Position, leaderReport)
		status.Replicas[index].history = s.getHistoryMatch(&status, status.Replicas[index])
	}
	status.Overload = combineOverloads(status.Replicas)
	s.addProblems(&status, shard)
	status.Problems = append(status.Problems, status.listDivergenceProblems()...)
	status.Problems = append(status.Problems, s.listOmittedStoreProblems(shard)...)
	if shard.Name.IsRegistry() {
		status.Problems = append(status.Problems, s.listSpareNodeProblems()...)
	}
	expectedCount := len(listMembers(s.registry, shard))
	status.UnderReplicated = status.listUnderReplicated(expectedCount)
	for _, copies := range status.UnderReplicated {
		status.Problems = append(status.Problems, copies.describeProblem(shard.Name, expectedCount))
	}
	return status
}

func (s *clusterState) isWithheld(shard registry.ShardDefinition, replica ReplicaStatus) bool {
	return shard.Name.IsRegistry() &&
		slices.ContainsFunc(s.reports[replica.node.Number].GetProblems(), func(problem *api.Problem) bool { return problem.Code == "registry_withheld" })
}

// setLag prefers the leader's figure, which compares positions at one moment.
func (r *ReplicaStatus) setLag(position uint64, leaderReport *api.ShardStatus) {
	r.Lag = position - min(position, r.report.GetPosition())
	for _, member := range leaderReport.GetReplicas() {
		if member.Name == r.Name {
			r.Lag = min(r.Lag, member.Lag)
		}
	}
}

func (s *ShardStatus) countVoting(nodes []uint16) int {
	count := 0
	for _, replica := range s.Replicas {
		if replica.isVoting() && slices.Contains(nodes, replica.node.Number) {
			count++
		}
	}
	return count
}

func (s *ShardStatus) hasVotingMajority(shard registry.ShardDefinition) bool {
	return slices.ContainsFunc(shard.ListOpenSets(), func(set registry.ReplicaSet) bool { return s.countVoting(set.Nodes) > len(set.Nodes)/2 })
}

// concernsReplica reports whether problem is one of a replica, rather than of its readers.
func concernsReplica(problem *api.Problem) bool {
	return problem.Code != transport.ProblemRelaysUnreachable
}

func (s *clusterState) addProblems(status *ShardStatus, shard registry.ShardDefinition) {
	add := func(code, message, remedy string) {
		status.Problems = append(status.Problems, Problem{code, message, remedy})
	}
	if status.Leader == "" {
		add(string(entry.CodeNoQuorum), fmt.Sprintf("%s has no leader with a majority, and refuses appends", shard.Name),
			"start its missing nodes; an election then takes about a second")
	}
	if status.Leader != "" && len(planExtensions(shard, status.Position)) > 0 {
		add("position_not_covered", fmt.Sprintf("%s is at position %d, before the start of its replica set, so only former replicas can sign its heads", shard.Name, status.Position),
			fmt.Sprintf("run 'chainlog shard move %s'", shard.Name))
	}
	if len(shard.ListOpenSets()) > 1 {
		add("move_in_progress", fmt.Sprintf("a replica of %s is being moved", shard.Name),
			fmt.Sprintf("if no command is moving it, run 'chainlog shard move %s' to finish, or add --cancel", shard.Name))
	}
	for _, replica := range status.Replicas {
		connectionProblems := s.connectionProblems[replica.node.Number]
		status.Problems = append(status.Problems, connectionProblems...)
		if replica.State == StateUnreachable && len(connectionProblems) == 0 {
			add("node_unreachable", fmt.Sprintf("node %s at %s does not answer: %v", replica.Name, replica.node.Address, s.errs[replica.node.Number]),
				fmt.Sprintf("start it, or if it is lost run 'chainlog node replace %s %s --with NEW_NODE'", s.registry.GetCountry(), replica.Name))
		}
		if replica.State != StateUnreachable && !replica.isVoting() && !slices.ContainsFunc(replica.report.GetProblems(), concernsReplica) {
			add("not_voting", fmt.Sprintf("the replica of %s on %s is %s", shard.Name, replica.Name, replica.State), "wait for it before you stop another node")
		}
		reported := slices.Concat(s.reports[replica.node.Number].GetProblems(), replica.report.GetProblems())
		status.Problems = append(status.Problems, convertProblems(replica.Name, reported)...)
	}
}

// listSpareNodeProblems returns the problems of the running nodes that hold no replica.
func (s *clusterState) listSpareNodeProblems() (problems []Problem) {
	shards := s.registry.ListShards()
	for _, node := range s.registry.ListNodes() {
		if !slices.ContainsFunc(shards, func(shard registry.ShardDefinition) bool { return shard.HasReplicaOn(node.Number) }) {
			problems = slices.Concat(problems, s.connectionProblems[node.Number], convertProblems(node.Name, s.reports[node.Number].GetProblems()))
		}
	}
	return problems
}

func convertProblems(nodeName string, reported []*api.Problem) (problems []Problem) {
	for _, problem := range reported {
		problems = append(problems, Problem{problem.Code, fmt.Sprintf("node %s: %s", nodeName, problem.Message), problem.Remedy})
	}
	return problems
}

// NodeStatus is a node's entry in the registry, with its state.
type NodeStatus struct {
	entry.Node
	// State is "ready", "not_ready" or "unreachable".
	State        string `json:"state"`
	ReplicaCount int    `json:"replica_count"`
	LeaderCount  int    `json:"leader_count"`
	// SentBytes is what the node has sent to consumers since it started.
	SentBytes uint64 `json:"sent_bytes"`
	// Shards is the node's own report of its replicas.
	Shards []*api.ShardStatus `json:"-"`
}

// ListNodeStatuses returns the status of every node of a country.
func ListNodeStatuses(ctx context.Context, logClient *client.Client, country string) ([]NodeStatus, error) {
	cluster, err := fetchCountryState(ctx, logClient, country)
	if err != nil {
		return nil, err
	}
	var statuses []NodeStatus
	replicaCounts := newPlacer(cluster.registry).ReplicaCounts
	for _, node := range cluster.registry.ListNodes() {
		status := NodeStatus{Node: node, State: StateUnreachable, ReplicaCount: replicaCounts[node.Number]}
		if report, isReachable := cluster.reports[node.Number]; isReachable {
			status.State, status.SentBytes, status.Shards = "not_ready", report.SentBytes, report.Shards
			if report.IsReady {
				status.State = "ready"
			}
			for _, shard := range report.Shards {
				if shard.State == StateLeader {
					status.LeaderCount++
				}
			}
		}
		statuses = append(statuses, status)
	}
	return statuses, nil
}
