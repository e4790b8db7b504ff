package audit

import (
	"errors"
	"io/fs"
	"math"
	"reflect"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const progressVersion = 1

// progress is the content of Options.ProgressFile. It is the auditor's own file, and is trusted.
type progress struct {
	Version       int      `json:"version"`
	FirstPosition uint64   `json:"first_position"`
	Filter        Filter   `json:"filter"`
	Findings      Findings `json:"findings"`
	// Heads above the state's position still have to be matched.
	Heads []proof.Head `json:"heads"`
	// State is the encoded verifier after the last merged range.
	State []byte `json:"state"`
	// BeforeFirstMatch is where an audit with a filter resumes, or nil for FirstPosition. The matches
	// themselves are not saved: their number is unbounded, and erasure would not reach their content.
	BeforeFirstMatch *resumePoint `json:"before_first_match,omitempty"`
}

// resumePoint is an encoded verifier, and the findings up to its position.
type resumePoint struct {
	Findings Findings `json:"findings"`
	State    []byte   `json:"state"`
}

// saveProgress does nothing after a failure that a rerun might not repeat.
func (a *auditor) saveProgress() error {
	if a.options.ProgressFile == "" || !a.report.isComplete() {
		return nil
	}
	state := a.state.EncodeState()
	if !a.options.Filter.isEmpty() && !a.hasMatch {
		a.beforeFirstMatch = &resumePoint{a.report.clone(), state}
	}
	heads := slices.DeleteFunc(a.listHeads(0, math.MaxUint64), func(head proof.Head) bool {
		return slices.ContainsFunc(a.unsignedHeads, func(unsigned proof.Head) bool { return reflect.DeepEqual(unsigned, head) })
	})
	data, err := fileutil.EncodeCheckedJSON(progress{
		Version: progressVersion, FirstPosition: a.report.FirstPosition, Filter: a.options.Filter,
		Findings: a.report.Findings, Heads: heads, State: state, BeforeFirstMatch: a.beforeFirstMatch,
	})
	if err != nil {
		return err
	}
	return fileutil.WriteFile(a.options.ProgressFile, data, 0o600)
}

// loadProgress resumes from the progress file, if there is one, and returns its heads.
func (a *auditor) loadProgress() ([]proof.Head, error) {
	path := a.options.ProgressFile
	if path == "" {
		return nil, nil
	}
	data, err := fileutil.ReadFile(path, fileutil.MaxManifestBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var saved progress
	if err := fileutil.DecodeCheckedJSON(data, &saved); err != nil || saved.Version != progressVersion {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "%s is not a progress file of version %d: remove it to start again", path, progressVersion)
	}
	state, err := verifier.Restore(saved.State)
	if err != nil || state.GetShardID() != a.shardID || saved.FirstPosition != a.report.FirstPosition || !reflect.DeepEqual(saved.Filter, a.options.Filter) {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "%s belongs to an audit with another shard, first position or filter: use another path", path)
	}
	if !saved.Filter.isEmpty() {
		if saved.BeforeFirstMatch == nil {
			return saved.Heads, nil
		}
		if state, err = verifier.Restore(saved.BeforeFirstMatch.State); err != nil {
			return nil, err
		}
		a.beforeFirstMatch, saved.Findings = saved.BeforeFirstMatch, saved.BeforeFirstMatch.Findings.clone()
	}
	a.state, a.report.LastPosition, a.report.Findings = state, state.GetPosition(), saved.Findings
	return saved.Heads, nil
}
