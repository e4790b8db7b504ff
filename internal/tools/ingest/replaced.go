package ingest

import (
	"bytes"
	"hash/maphash"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
)

// A line's chain ID covers all lines before it. So a line that has its own chain ID was first sent in a version that began
// as this run does. The older entries that this beginning lacks were replaced, and not just left out of a partial repeat.
// A run with a new line is itself such a version.

// omissions tracks the earlier entries of a run's input that the run has not repeated.
type omissions struct {
	// ids maps each input that was loaded to the IDs of such entries, in ascending order.
	ids map[inputID][][]byte
	// lastChainID is the latest ID of the run that is its line's chain ID.
	lastChainID []byte
	// isNewVersion reports that no earlier run has used lastChainID.
	isNewVersion bool
	// maxCount is the index up to which the run is known to be a version of its input.
	maxCount uint64
}

// recordID must get the ID of each line without an "id", before the line is queued.
func (m *matcher) recordID(id []byte, isRepeat bool) (err error) {
	input, count, _ := parseID(id)
	o, isChainID := &m.omissions, bytes.HasPrefix(id, m.chain.encodeID(m.input.id))
	if isChainID {
		o.lastChainID, o.isNewVersion = id, !isRepeat
	}
	if isChainID || o.isNewVersion {
		o.maxCount = max(o.maxCount, count)
	}
	for _, input := range []inputID{m.input.id, input} {
		if _, isLoaded := o.ids[input]; !isLoaded && err == nil {
			var ids [][]byte
			err = m.outbox.VisitEntries(input.encodePrefix(), func(stored client.OutboxSummary) { ids = append(ids, bytes.Clone(stored.ID)) })
			o.ids[input] = ids
		}
	}
	return err
}

// markReplacedEntries follows the queuing of a batch. It waits for the input's end, since any further line may repeat an omitted one.
func (r *Run) markReplacedEntries() {
	if !r.matcher.isInputComplete || r.StopReason != 0 {
		return
	}
	if err := r.matcher.markOmittedEntries(); err != nil {
		r.report.PrintNotice("warning: after a restore, the queue may wait for the lines that this input has replaced: %v", err)
	}
}

func (m *matcher) markOmittedEntries() error {
	var omitted [][]byte
	for input, ids := range m.omissions.ids {
		ids = slices.DeleteFunc(ids, func(id []byte) bool { return m.isTaken[maphash.Bytes(m.seed, id)] })
		m.omissions.ids[input] = ids
		// A new version also replaces the lines beyond its own end.
		isWhole := m.omissions.isNewVersion && input == m.input.id
		for _, id := range ids {
			if _, count, _ := parseID(id); isWhole || count <= m.omissions.maxCount && m.isOwnInput(input) {
				omitted = append(omitted, id)
			}
		}
	}
	if len(omitted) == 0 {
		return nil
	}
	return m.outbox.MarkReplaced(m.omissions.lastChainID, omitted)
}
