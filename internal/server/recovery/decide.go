package recovery

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// Decide returns the Plan that keeps the most committed records, and a refusal unless request accepts all that
// it may lose. The Plan is nil if the shard cannot resume on this node at all. Decide does no I/O.
func Decide(evidence *Evidence, request replica.RecoveryRequest) (_ *Plan, refusal error) {
	d := decision{evidence, request}
	answersErr := cmp.Or(d.RemovedNodesErr, d.Survey.CheckAnswers())
	plan, err := d.selectLocalRecords()
	if err != nil {
		return nil, cmp.Or(answersErr, err)
	}
	extensionErr := d.selectExtension(plan)
	plan.DiscardedPosition = d.findDiscardedPosition(plan)
	// Every source but the Raft log and unsigned objects has only committed records.
	if plan.CommittedPosition = plan.Position; plan.KeepsLog() {
		plan.CommittedPosition = d.CommittedPosition
	} else if plan.Extension != nil {
		plan.CommittedPosition -= plan.Extension.UnsignedCount
	}
	recencyErr := d.checkRecency(plan)
	salvageErr := d.checkSalvagedLoss(plan)
	if refusal := entry.AsError(salvageErr); refusal != nil && recencyErr == nil && extensionErr != nil {
		// The position that accepts one loss also accepts the other.
		salvageErr = entry.Errorf(refusal.Code, "%s; but %s", refusal.Message, entry.AsError(extensionErr).Message)
	}
	lossErr := cmp.Or(salvageErr, recencyErr, d.checkGap(plan), extensionErr, d.checkAppliedLoss(plan), d.checkWithPeers(plan), d.checkDamagedCopies(plan), d.checkStoredShards(plan))
	if recencyErr != nil {
		return nil, cmp.Or(answersErr, d.addLaterRegistry(lossErr))
	}
	return plan, cmp.Or(answersErr, d.addLaterRegistry(d.checkObjectStore(plan, lossErr)), d.checkRegistry(plan))
}

type decision struct {
	*Evidence
	request replica.RecoveryRequest
}

func (d *decision) formatAcceptance(position uint64) string {
	return fmt.Sprintf("--accept-loss-after %s=%d", d.request.Shard, position)
}

// selectLocalRecords returns the Plan without an extension.
func (d *decision) selectLocalRecords() (*Plan, error) {
	plan := &Plan{Base: BaseLog, Local: d.Current, History: d.Log}
	if salvaged := d.Salvaged; salvaged != nil && !d.isSalvageAbandoned() {
		// Stored records were committed, while an unapplied entry may have been overwritten.
		isLogLinked := salvaged.LogLink == LinkEqual || d.Log.Position == d.Applied.Position
		switch {
		case isLogLinked && d.Log.Position >= salvaged.LastPosition:
		case salvaged.Err != nil:
			return nil, entry.Errorf(entry.CodeNotLeader, "node %s cannot verify its damaged store of shard %s: %v", d.NodeName, d.request.Shard, salvaged.Err)
		case isLogLinked && d.Log.Position >= salvaged.Prefix.Position:
		case d.canKeepLaterEpoch() && d.request.AcceptsLossAfter(d.Log.Position):
		case salvaged.Prefix.Position > d.Applied.Position:
			return &Plan{Base: BaseSalvaged, Local: salvaged.Prefix, History: salvaged.Prefix.History}, nil
		default:
			plan.Base, plan.History = BaseApplied, d.Applied
		}
	}
	keepsDamage := plan.Base == BaseLog && d.CanSkipDamage && d.request.AcceptsLossAfter(d.Log.Position) &&
		!slices.ContainsFunc(d.Current.Extensions, func(extension Extension) bool { return extension.Position >= d.Log.Position })
	if d.Current.Position < d.Applied.Position && !keepsDamage {
		plan.Base, plan.History = BaseIntactPrefix, d.Current.History
	}
	return plan, nil
}

// isSalvageAbandoned reports whether an applied record, a later epoch or a known head shows that the Raft log
// has replaced the salvaged records.
func (d *decision) isSalvageAbandoned() bool {
	salvaged, heads := d.Salvaged, d.request.Heads
	if salvaged.AppliedLink == LinkDifferent || salvaged.Prefix.contradicts(d.Applied) {
		return true
	}
	if salvaged.LogLink == LinkEqual || d.Log.contradictsHeads(heads) {
		return false
	}
	return salvaged.Prefix.contradicts(d.Log) && (salvaged.Prefix.EpochNumber < d.Log.EpochNumber || salvaged.Prefix.contradictsHeads(heads)) ||
		slices.ContainsFunc(heads, func(head proof.Head) bool {
			return head.Size >= min(d.Log.Position, salvaged.LastPosition) && d.Log.Roots[head.Size] == head.Root
		})
}

// canKeepLaterEpoch reports whether the Raft log may have replaced the salvaged records, whose damage hides their epoch.
func (d *decision) canKeepLaterEpoch() bool {
	return d.Salvaged.LogLink != LinkEqual && d.Log.EpochNumber > max(d.Salvaged.Prefix.EpochNumber, d.Applied.EpochNumber)
}

// selectExtension adds the continuation of plan.Local that chooseHistory selects, and returns its conflict.
func (d *decision) selectExtension(plan *Plan) error {
	if plan.Local.RegistryErr != nil && !plan.reachesHeads(d.request.Heads) {
		return plan.Local.RegistryErr
	}
	// Damage can hide a root of the log that its repaired prefix has.
	local := plan.History
	local.Roots = maps.Clone(plan.Local.Roots)
	maps.Copy(local.Roots, plan.Roots)
	extensions := slices.DeleteFunc(slices.Clone(plan.Local.Extensions), func(extension Extension) bool {
		return extension.Position <= plan.Position && (extension.IsRegistryCopy || !extension.contradicts(local))
	})
	candidates := []History{local}
	store := StoreContent{d.Store.OwnerEpoch, slices.Clone(d.Store.Histories), slices.Concat(plan.Local.Unusable, d.Store.Unusable), d.Store.ShardDirectories}
	for _, extension := range extensions {
		if candidates = append(candidates, extension.History); !extension.IsRegistryCopy {
			store.Histories = append(store.Histories, extension.History)
		}
	}
	chosen := chooseHistory(candidates, &store, d.request)
	if plan.StoreErr, plan.StoredPosition = chosen.unusable, chosen.lostPosition; chosen.index > 0 {
		plan.Extension, plan.History = &extensions[chosen.index-1], candidates[chosen.index]
	}
	return chosen.conflict
}

func (d *decision) findDiscardedPosition(plan *Plan) uint64 {
	last := d.Log.Position
	if d.Salvaged != nil {
		last = max(last, d.Salvaged.LastPosition)
	}
	if last <= plan.Position {
		return 0
	}
	return last
}

func (d *decision) checkRecency(plan *Plan) error {
	if plan.Base == BaseLog || plan.Base == BaseIntactPrefix {
		return d.Survey.CheckLogRecency()
	}
	return d.Survey.CheckRestoredRecency(plan.Local.Position)
}

// checkSalvagedLoss fails unless the request names plan's end, or plan keeps all salvaged records and the whole Raft log.
// Its code makes the operator's tool ask the other nodes.
func (d *decision) checkSalvagedLoss(plan *Plan) error {
	salvaged := d.Salvaged
	if salvaged == nil || plan.Base == BaseIntactPrefix || d.request.AcceptsLossAfter(plan.Position) {
		return nil
	}
	conflict, alternative := "", ""
	if plan.Base != BaseLog && (plan.Position < d.Log.Position || plan.contradicts(d.Log)) {
		adjective := map[Link]string{LinkDifferent: "contradicting", LinkUnknown: "unconfirmed"}[salvaged.LogLink]
		conflict = fmt.Sprintf(" and would replace the %s entries of its write-ahead log, which ends at %d", adjective, d.Log.Position)
		if d.canKeepLaterEpoch() {
			alternative = fmt.Sprintf(", or if recovery %d gave up those records keep the log by giving position %d", d.Log.EpochNumber, d.Log.Position)
		}
	} else if salvaged.HasUnlinkedBackfill {
		conflict = " only with unapplied entries that may replace the records of an unfinished backfill"
	}
	reachesHeads := d.request.AcceptsLossAfterHeads && plan.reachesHeads(d.request.Heads)
	if plan.Position >= salvaged.LastPosition && conflict == "" && (plan.KeepsLog() || reachesHeads) {
		return nil
	}
	return entry.Errorf(entry.CodeNotLeader, "the damaged store on node %s holds records up to position %d, which verify up to %d%s; "+
		"if no other node or backup has more, copy that disk and accept the loss with %s%s",
		d.NodeName, salvaged.LastPosition, plan.Position, conflict, d.formatAcceptance(plan.Position), alternative)
}

// checkAppliedLoss fails if plan gives up applied records, unless the request names its end.
func (d *decision) checkAppliedLoss(plan *Plan) error {
	if plan.Base != BaseIntactPrefix || d.request.AcceptsLossAfter(plan.Position) {
		return nil
	}
	alternative := ""
	if d.CanSkipDamage && plan.Position < d.Log.Position {
		alternative = fmt.Sprintf(", or keep the later records, of which the other replicas can copy only those from the last checkpoint on, by giving position %d", d.Log.Position)
	}
	if conflict := d.Survey.CheckPeersOfRestored(plan.Position, plan.Roots); conflict != nil {
		alternative += fmt.Sprintf("; but position %d needs more than that flag: %s", plan.Position, entry.AsError(conflict).Message)
	}
	return entry.Errorf(entry.CodeUnsafeChange, "the most recent log, on node %s, ends at position %d, but its record at position %d is damaged and no peer repaired it; "+
		"restore a backup with that record on another node, or copy that disk and accept the loss with %s%s",
		d.NodeName, d.Log.Position, d.Current.DamagedPosition, d.formatAcceptance(plan.Position), alternative)
}

func (d *decision) checkWithPeers(plan *Plan) error {
	if names := strings.Join(d.UnlinkedPeers, ","); names != "" && plan.KeepsLog() {
		return entry.Errorf(entry.CodeUnsafeChange, "the damaged stores on nodes %[1]s hold records that the unapplied entries on node %[2]s may replace; "+
			"to discard them add --lost-node %[1]s, or to keep them stop %[2]s and add --lost-node %[2]s", names, d.NodeName)
	}
	if plan.KeepsLog() {
		return d.Survey.CheckLog(plan.Local.Roots)
	}
	if err := d.Survey.CheckRestored(plan.Position, plan.Roots); err != nil || plan.Base != BaseIntactPrefix {
		return err
	}
	return d.Survey.CheckUnappliedEntries()
}

// checkObjectStore returns lossErr, extended by what the object store may hold beyond plan. Heads and lost nodes accept only the loss of
// records that no longer exist, so they do not suffice then.
func (d *decision) checkObjectStore(plan *Plan, lossErr error) error {
	if plan.StoreErr == nil || d.request.AcceptsLossAfter(plan.Position) || lossErr == nil && !d.request.AcceptsLossAfterHeads && len(d.request.LostNodes) == 0 {
		return lossErr
	}
	problem := fmt.Sprintf("the object store may hold receipts after position %d that node %s cannot use: %v; first repair the store, "+
		"or if its registry is longer than the nodes' run `chainlog restore --from-store` on one that is stopped and empty", plan.Position, d.NodeName, plan.StoreErr)
	if refusal := entry.AsError(lossErr); refusal != nil {
		return entry.Errorf(refusal.Code, "%s; but %s", refusal.Message, problem)
	}
	return entry.Errorf(entry.CodeUnsafeChange, "%s, or accept their loss with %s", problem, d.formatAcceptance(plan.Position))
}
