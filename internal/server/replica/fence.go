package replica

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// In a proposal, an entry follows its prefix elements: its port, if it has one, and then its condition, if it has one.

// portMarker starts the element that holds Submission.ForPort. Like conditionMarker, it starts no entry. A program that
// does not know it refuses the element and saves the entry, which is also right, since no split precedes feature level 2.
const portMarker = 0xC1

var errPrefixElement = entry.Errorf(entry.CodeMalformedEntry, "a condition or a port is not an entry")

// insertPrefixElements puts each submission's prefix elements, which have no tag, before it.
func insertPrefixElements(submissions []Submission) []Submission {
	if !slices.ContainsFunc(submissions, func(s Submission) bool { return s.Condition != nil || s.ForPort != "" }) {
		return submissions
	}
	elements := make([]Submission, 0, 2*len(submissions))
	addElement := func(data []byte) {
		elements = append(elements, Submission{Prepared: &verifier.Prepared{Data: data, Err: errPrefixElement}})
	}
	for _, submission := range submissions {
		if submission.ForPort != "" {
			addElement(append([]byte{portMarker}, submission.ForPort...))
		}
		if submission.Condition != nil {
			addElement(submission.Condition.encode())
		}
		elements = append(elements, submission)
	}
	return elements
}

func (s Submission) isPrefixElement() bool { return s.Prepared.Err == errPrefixElement }

func hasMarker(element *verifier.Prepared, marker byte) bool {
	return element.Err != nil && len(element.Data) > 0 && element.Data[0] == marker
}

// checkFence applies CheckNotSplit to the port, if any, of the entry that follows the elements in preceding.
func checkFence(v *verifier.Verifier, preceding []*verifier.Prepared) *entry.Error {
	index := len(preceding) - 1
	if index >= 0 && hasMarker(preceding[index], conditionMarker) {
		index--
	}
	if index < 0 || !hasMarker(preceding[index], portMarker) {
		return nil
	}
	return CheckNotSplit(v, entry.ShardName(preceding[index].Data[1:]))
}

// CheckNotSplit fails with entry.CodeMoved if the shard of v has a split of port.
func CheckNotSplit(v *verifier.Verifier, port entry.ShardName) *entry.Error {
	if !v.HasSplit(port) {
		return nil
	}
	return entry.Errorf(entry.CodeMoved, "port %s has been split from shard %s; append to the port's own shard", port, v.GetShardName())
}
