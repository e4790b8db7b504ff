package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

const (
	diskCheckInterval = 250 * time.Millisecond
	// certificateCheckInterval is how often the certificate file and the witnesses' results are read.
	certificateCheckInterval = 2 * time.Second
	// certificateWarningPeriod is how long before its expiry a certificate is a problem, as in deploy/alerts.yml.
	certificateWarningPeriod = 30 * 24 * time.Hour
	// A write that has waited for stallThreshold makes the node decline every leadership, those of
	// idle shards included, until stallHoldPeriod after the disk has recovered.
	stallThreshold  = time.Second
	stallHoldPeriod = 5 * time.Second
	// maxStallDuration is the stall, of the disk or of the health checks, that fails /livez.
	maxStallDuration = time.Minute
)

// The codes of a node's problems.
const (
	problemDiskFull            = "disk_full"
	problemDiskStalled         = "disk_stalled"
	problemCertificate         = "certificate"
	problemDivergedReplica     = "diverged_replica"
	problemDuplicateNode       = "duplicate_node"
	problemFormerReplicaFork   = "former_replica_fork"
	problemNetworkNotAllowed   = "network_not_allowed"
	problemNodeRemoved         = "node_removed"
	problemObjectUnknown       = "object_unknown"
	problemLogErasureOverdue   = "log_erasure_overdue"
	problemRecordsQuarantined  = transport.ProblemRecordsQuarantined
	problemRegistryCopyCorrupt = "registry_copy_corrupt"
	problemRegistryFork        = "registry_fork"
	problemSplitMissing        = "split_missing"
	problemRegistryWithheld    = "registry_withheld"
	problemReplicaNotOpen      = "replica_not_open"
	problemStoreOmitted        = "store_omitted"
	problemStoreReplaced       = "store_replaced"
	problemWitnessConflict     = "witness_conflict"
	problemWitnessRejected     = "witness_rejected"
)

var remedies = map[string]string{
	problemDiskFull:            "free space in data_directory or move shards away with `chainlog shard move`; appends resume by themselves",
	problemDiskStalled:         "check this node's disk; its shards are led by other nodes meanwhile",
	problemCertificate:         "write a certificate of the node's key, from a CA of the registry, to certificate_file; no restart is needed",
	problemDivergedReplica:     "either history may hold the valid receipts; the node quarantines its own and rejoins once a majority holds every position",
	problemDuplicateNode:       "stop the process that does not run at that node's address in the registry",
	problemFormerReplicaFork:   "the shard was recovered without records that this node keeps; save this disk and replace it",
	problemNetworkNotAllowed:   "add that address to the allowlist with `chainlog network set`",
	problemNodeRemoved:         "stop this node and delete its data_directory",
	problemObjectUnknown:       "no erasure reaches them; if a restore lost that shard, move or delete them",
	problemLogErasureOverdue:   "check this node's disk, and that it can read the registry",
	problemRecordsQuarantined:  "it may be the last copy of the receipts that a recovery or a fork gave up; the node may keep running while you move it",
	problemRegistryCopyCorrupt: "restart this node, which then reads the registry again",
	problemRegistryFork:        "no epoch decides between the two histories; find the valid one with a recent head, then save and replace the disks of the nodes with the other",
	problemSplitMissing:        "the node retries by itself; if the shard refuses the split, run `chainlog shard create` for that port with an operator's key",
	problemRegistryWithheld:    "a recovery gave up those records; endorse it if the message asks for that, or else save this disk and replace it once the other replicas of its shards are current",
	problemReplicaNotOpen:      "free space in data_directory, repair the object store, or remove the files of another shard ID; the node retries by itself",
	problemStoreOmitted:        "add the store to this node, or retire it; see docs/reference/object-store.md",
	problemStoreReplaced:       "retire that store; see docs/reference/object-store.md",
	problemWitnessConflict:     "the shard may have been rewritten or rolled back; keep every disk, and see docs/reference/witnesses.md",
	problemWitnessRejected:     "configure the witness for this shard (`chainlog witness origin` prints its keys), or correct or remove it with `chainlog witness`",
}

// health is what the node knows about its own condition.
type health struct {
	isStopping atomic.Bool
	// checkedAt and stalledAt are the clock's monotonic time of the last disk check, and of the
	// last one that found a stall.
	checkedAt, stalledAt atomic.Int64
	// problems maps a problem's code to its message.
	problems sync.Map
	// wipedReplicas holds the former replicas whose records the write-ahead log is known to lack.
	wipedReplicas sync.Map
	// quarantineErasure is the progress of eraseQuarantine.
	quarantineErasure quarantineErasure
	// preferenceMutex keeps an outdated preference for leadership from replacing a newer one.
	preferenceMutex sync.Mutex
}

// recordProblem keeps err for the status, or clears the problem if err is nil. It logs each change.
func (h *health) recordProblem(logger *slog.Logger, code string, err error) {
	if err == nil {
		if _, wasKnown := h.problems.LoadAndDelete(code); wasKnown {
			logger.Info("problem resolved", "problem", code)
		}
	} else if _, wasKnown := h.problems.Swap(code, err.Error()); !wasKnown {
		logger.Warn("problem found", "problem", code, "error", err, "remedy", remedies[code])
	}
}

func (h *health) hasProblem(code string) bool {
	_, found := h.problems.Load(code)
	return found
}

func (h *health) listProblems() []*api.Problem {
	var problems []*api.Problem
	for _, code := range slices.Sorted(maps.Keys(remedies)) {
		if message, found := h.problems.Load(code); found {
			problems = append(problems, &api.Problem{Code: code, Message: message.(string), Remedy: remedies[code]})
		}
	}
	return problems
}

func (n *Node) runHealthChecks(ctx context.Context) error {
	diskTicker, certificateTicker := time.NewTicker(diskCheckInterval), time.NewTicker(certificateCheckInterval)
	defer diskTicker.Stop()
	defer certificateTicker.Stop()
	n.checkCertificate()
	for hasBeenReady := false; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-certificateTicker.C:
			n.checkCertificate()
			n.checkWitnesses()
			n.health.recordProblem(n.logger, problemRegistryFork, n.registry.CheckFork())
		case <-diskTicker.C:
			n.checkDisk()
			n.checkDuplicatePeers()
			n.health.recordProblem(n.logger, problemNetworkNotAllowed, n.checkPeerAddresses())
			n.recordBootTime()
			if !hasBeenReady && n.checkReadiness() == nil {
				hasBeenReady = true
				n.logger.Info("every replica is ready")
				if err := n.env.Log.RemoveDiscarded(); err != nil {
					return err
				}
			}
		}
	}
}

func (n *Node) checkDisk() {
	now := n.env.Clock().Monotonic
	n.health.checkedAt.Store(int64(now))
	n.checkSpace()
	// No replica sees the failure of a background write while it is idle.
	if err := n.env.Store.GetFailure(); err != nil {
		n.fail(err)
	}

	if stall := n.getStallDuration(); stall > stallThreshold {
		n.health.stalledAt.Store(int64(now))
		n.health.recordProblem(n.logger, problemDiskStalled, fmt.Errorf("a write has waited %s for the disk", stall.Round(time.Millisecond)))
	} else if now-time.Duration(n.health.stalledAt.Load()) > stallHoldPeriod {
		n.health.recordProblem(n.logger, problemDiskStalled, nil)
	}
	n.updateLeadershipPreference()
}

// getStallDuration returns how long a write to the write-ahead log, a segment or the index has waited.
func (n *Node) getStallDuration() time.Duration {
	return max(n.env.Log.GetStatus().StallDuration, n.env.Store.GetWriteMonitor().GetStallDuration())
}

// updateLeadershipPreference tells the replicas and the peers whether this node should lead shards.
func (n *Node) updateLeadershipPreference() {
	n.health.preferenceMutex.Lock()
	defer n.health.preferenceMutex.Unlock()
	self, isListed := n.registry.GetVersion().GetNode(n.env.Self)
	if !isListed {
		n.health.recordProblem(n.logger, problemNodeRemoved, fmt.Errorf("the registry no longer lists node %s", n.config.Name))
	}
	n.env.Monitor.SetDeclinesLeadership(self.Draining || n.health.isStopping.Load() ||
		n.health.hasProblem(problemDiskFull) || n.health.hasProblem(problemDiskStalled))
}

func (n *Node) checkCertificate() {
	hasChanged, err := n.credentials.reloadCertificate()
	expiry := n.credentials.certificate.Load().Leaf.NotAfter
	if hasChanged {
		n.logger.Info("reloaded the certificate", "expires_at", expiry)
	}
	if err == nil && time.Until(expiry) < certificateWarningPeriod {
		err = fmt.Errorf("the certificate expires at %s", expiry.UTC().Format(time.RFC3339))
	}
	n.health.recordProblem(n.logger, problemCertificate, err)
}

// checkLiveness fails if only a restart can help.
func (n *Node) checkLiveness() error {
	if err := context.Cause(n.failure); err != nil {
		return err
	}
	if delay := n.env.Clock().Monotonic - time.Duration(n.health.checkedAt.Load()); delay > maxStallDuration {
		return fmt.Errorf("the health checks have not run for %s", delay.Round(time.Second))
	}
	if stall := n.getStallDuration(); stall > maxStallDuration && !n.health.hasProblem(problemDiskFull) {
		return fmt.Errorf("a write has waited %s for the disk", stall.Round(time.Second))
	}
	return nil
}

// checkReadiness fails unless every replica that the registry assigns to this node serves, has a
// leader and can store appends. A rolling restart may then go on to the next node.
func (n *Node) checkReadiness() error {
	version := n.registry.GetVersion()
	if n.health.isStopping.Load() {
		return errors.New("the node is stopping")
	}
	if version.Size == 0 {
		return errors.New("the node has no signed head of the registry yet")
	}
	for _, code := range []string{problemDiskFull, problemDiskStalled, problemNodeRemoved} {
		if message, found := n.health.problems.Load(code); found {
			return fmt.Errorf("%s: %s", code, message)
		}
	}
	var unready []entry.ShardName
	for _, definition := range version.ListShards() {
		if hosted := n.shards.Load().byName[definition.Name]; definition.HasReplicaOn(n.env.Self) && (hosted == nil || !hosted.IsReady()) {
			unready = append(unready, definition.Name)
		}
	}
	if len(unready) > 0 {
		return fmt.Errorf("the replicas of shards %v are not ready; run `chainlog status`", unready)
	}
	return nil
}
