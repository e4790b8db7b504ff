package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// runAfterFsync runs action after one fsync of the node's disk.
func (p *process) runAfterFsync(action func()) {
	n := p.node
	p.runAfter(n.cluster.drawDuration(n.syncDelay/2, n.syncDelay), func() {
		if n.cluster.now < n.stalledUntil {
			p.runAfter(10*time.Millisecond, func() { p.runAfterFsync(action) })
		} else {
			action()
		}
	})
}

// syncWAL starts a group commit of the queued writes unless one is running.
func (p *process) syncWAL() {
	n, count := p.node, len(p.unsynced)
	if p.isSyncing || count == 0 {
		return
	}
	p.isSyncing = true
	p.runAfterWrite(p.unsynced, func() {
		if n.isLogStalled() {
			p.runAfter(10*time.Millisecond, func() { p.isSyncing = false })
			return
		}
		n.pageCache, p.unsynced = append(n.pageCache, p.unsynced[:count]...), p.unsynced[count:]
		if !n.cluster.options.skipsFsync {
			n.flushPageCache(len(n.pageCache))
		}
		n.updateMarker()
		p.isSyncing = false
		p.syncedSequence += uint64(count)
		p.replica.ReportDurable(p.syncedSequence)
	})
}

// maintainDisk stores the applied state, rewrites, and deletes any released prefix of the WAL.
func (p *process) maintainDisk() {
	n, c := p.node, p.node.cluster
	if p.replica == nil {
		return
	}
	n.flushPageCache(len(n.pageCache))
	if c.drawChance(0.7) {
		p.storeState()
	}
	if c.drawChance(0.1) {
		p.replica.Rewrite()
	}
	if p.releasedWrite > 0 {
		releasedCount := p.recoveredCount + int(p.releasedWrite) - 1 - p.deletedCount
		count := min(c.random.IntN(2*releasedCount+1), releasedCount)
		n.disk.records = n.disk.records[count:]
		p.deletedCount += count
	}
}

func (p *process) storeState() {
	if p.isStoring || p.isCatchingUp || !p.isDirty {
		return
	}
	p.isStoring, p.isDirty = true, false
	point, state, records := p.applier.GetPoint(), p.applier.EncodeState(), slices.Clip(p.records)
	p.runAfterFsync(func() {
		p.node.disk.stored, p.node.disk.applyState, p.isStoring = records, state, false
		p.replica.ReportStored(point)
	})
}

func (p *process) queueBatches(batches []replica.Batch) {
	wasIdle := len(p.batches) == 0
	if p.batches = append(p.batches, batches...); wasIdle && len(batches) > 0 {
		p.runAfter(p.node.cluster.drawDuration(0, p.node.syncDelay/4), p.applyBatches)
	}
}

func (p *process) applyBatches() {
	if p.isApplierStalled {
		return
	}
	c := p.node.cluster
	batches := p.batches
	p.batches, p.isDirty = nil, true
	for _, batch := range batches {
		if err := p.applier.ResolveConditions(&batch, p.FindLastEvents); err != nil {
			c.failf("node %d: %v", p.node.id, err)
		}
		applied := p.applier.Apply(batch)
		for _, record := range applied.Verified.GetRecords() {
			c.checker.checkRecord(p.node, record)
			p.appendRecord(record)
		}
		p.executeHeadEffects(p.collector.AddLocal(applied.Size, applied.Root))
		p.replica.ReportApplied(applied.Progress)
		for _, result := range applied.Results {
			result, err := replica.ResolveDuplicate(p, getFixture().id, result, result.Tag.(*request).condition)
			if err != nil {
				c.failf("node %d: %v", p.node.id, err)
			}
			result.Tag.(*request).finish(response{position: result.Position, chainHash: result.ChainHash, err: result.Err, conditionErr: result.ConditionErr, wasProposed: true})
		}
	}
}

// appendRecord skips what an aborted catch-up has already appended.
func (p *process) appendRecord(record verifier.Record) {
	if record.Position > uint64(len(p.records)) {
		p.records = append(p.records, record)
	}
}

// catchUp runs the node's own catch-up against simulated peers. It may fail after any page.
func (p *process) catchUp(snapshot replica.Snapshot) {
	c := p.node.cluster
	p.isCatchingUp = true
	p.runAfter(c.drawDuration(time.Millisecond, 200*time.Millisecond), func() {
		if p.isStoring {
			p.catchUp(snapshot)
			return
		}
		v, err := verifier.Restore(p.applier.GetVerifier().EncodeState())
		if err != nil {
			c.failf("node %d: %v", p.node.id, err)
		}
		if v, _, err = p.newCatchUp(snapshot).Run(context.Background(), v); err != nil {
			c.tracef("node %d does not catch up", p.node.id)
			p.isCatchingUp = false
			p.replica.ReportSnapshot(false)
			return
		}
		if err := p.applier.Install(snapshot, v); err != nil {
			c.failf("node %d: %v", p.node.id, err)
		}
		p.signHead()
		p.runAfterFsync(func() {
			p.node.disk.stored, p.node.disk.applyState = slices.Clip(p.records), p.applier.EncodeState()
			p.runAfterFsync(func() {
				p.isCatchingUp = false
				p.replica.ReportSnapshot(true)
			})
		})
	})
}

// FindSequence implements replica.History.
func (p *process) FindSequence(grant uint64, stream uint8, sequence uint64) (uint64, error) {
	return uint64(1 + slices.IndexFunc(p.records, func(record verifier.Record) bool {
		return record.Entry.Grant == grant && record.Entry.Stream == stream && record.Entry.Sequence == sequence
	})), nil
}

// FindLastEvents implements replica.History.
func (p *process) FindLastEvents(keyHashes []entry.KeyHash, from, to uint64) ([]uint64, error) {
	return logtest.FindLastEvents(p.records[from-1:to], keyHashes), nil
}

// GetRecord implements replica.History.
func (p *process) GetRecord(position uint64) (entry.Record, entry.Hash, error) {
	return p.records[position-1].Record, p.records[position-1].ChainHash, nil
}

// GetRoot implements replica.History.
func (p *process) GetRoot(size uint64) (entry.Hash, error) {
	if size > uint64(len(p.records)) {
		return entry.Hash{}, fmt.Errorf("size is %d, but there are %d records", size, len(p.records))
	}
	var frontier proof.Frontier
	for _, record := range p.records[:size] {
		frontier.Append(record.ChainHash)
	}
	return frontier.ComputeRoot(), nil
}
