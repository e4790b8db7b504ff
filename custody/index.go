package custody

import (
	"bytes"
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/view"
)

// The prefixes of the index's two kinds of term.
const (
	holderPrefix    = "h"
	containerPrefix = "c"
)

// index lists each row under its own holder and under the last container that it
// was packed into. A container is also under its earlier holders, who may still
// hold what was unpacked from it.
type index struct {
	view.TermIndex
	oldTerms, newTerms termList
}

// termList holds the terms of one state.
type termList struct {
	terms  [][]byte
	buffer []byte
}

func (l *termList) addTerm(prefix string, value []byte) {
	if start := len(l.buffer); len(value) != 0 {
		l.buffer = append(append(l.buffer, prefix...), value...)
		l.terms = append(l.terms, l.buffer[start:])
	}
}

func (l *termList) hasTerm(term []byte) bool {
	return slices.ContainsFunc(l.terms, func(other []byte) bool { return bytes.Equal(term, other) })
}

func (l *termList) loadTerms(encoded []byte) {
	l.terms, l.buffer = l.terms[:0], l.buffer[:0]
	var decoded state
	// reduceEvent wrote the state, so it decodes.
	_ = decoded.decodeState(encoded)
	facts := decoded.sumUpdates(math.MaxUint64)
	l.addTerm(containerPrefix, facts.container)
	if !decoded.isContainer {
		l.addTerm(holderPrefix, facts.holder)
		return
	}
	for _, u := range decoded.updates[:decoded.updateCount] {
		l.addTerm(holderPrefix, u.holder)
	}
}

func (i *index) OnChange(change view.Change) {
	i.oldTerms.loadTerms(change.OldState)
	i.newTerms.loadTerms(change.NewState)
	for _, term := range i.oldTerms.terms {
		if !i.newTerms.hasTerm(term) {
			i.RemoveKey(term, change.KeyHash)
		}
	}
	for _, term := range i.newTerms.terms {
		if !i.oldTerms.hasTerm(term) {
			i.AddKey(term, change.KeyHash)
		}
	}
}
