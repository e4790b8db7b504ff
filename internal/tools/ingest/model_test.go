package ingest

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// orderModel states what append promises with an outbox, for a device that sends lines with unique types:
//
//  1. No history of the shard has a line twice.
//  2. A saved line is in the current history, and a refused one is not.
//  3. The lines of a key are in the order in which they were first sent, except as mayPass allows.
//  4. A line stays refused only behind a later line of its key.
//  5. The queue stops only while a lost line is neither repeated online nor replaced.
type orderModel struct {
	// lines are in the order in which they were first sent.
	lines []*modelLine
	// log is the current history.
	log []*modelLine
}

type modelLine struct {
	// text has the form of parseLines.
	text, key string
	// group is 0 for a line with an ID, and otherwise the number of its input.
	group int
	// wasSaved reports that some history has had the line.
	wasSaved bool
	// isResent is reset by each restore, and isSkipped by each repeat.
	isResent, isSkipped bool
	// isRequeued is isResent for a run that could check its receipts.
	isRequeued bool
	// mayBeLost reports that a history has lacked the line. The outbox notices its return only when it is repeated.
	mayBeLost, isReplaced bool
	// passedBy are the later lines that were allowed to precede it.
	passedBy []*modelLine
}

func (l *modelLine) String() string { return l.text }

func (m *orderModel) addLine(eventType, key string, group int) *modelLine {
	line := &modelLine{text: fmt.Sprint(eventType, len(m.lines), "/", key), key: key, group: group}
	if group == 0 {
		line.text = fmt.Sprint(len(m.lines), "=", line.text)
	}
	m.lines = append(m.lines, line)
	return line
}

// parseLog takes the result of readLog.
func (m *orderModel) parseLog(events []string) (log []*modelLine) {
	for _, event := range events {
		log = append(log, m.lines[slices.IndexFunc(m.lines, func(line *modelLine) bool { return strings.HasSuffix(line.text, event) })])
	}
	return log
}

func (m *orderModel) restoreLog(events []string) {
	m.log = m.parseLog(events)
	for _, line := range m.lines {
		line.isResent, line.isRequeued, line.mayBeLost = false, false, line.mayBeLost || m.isLost(line)
	}
}

func (m *orderModel) isLost(line *modelLine) bool {
	return line.wasSaved && !slices.Contains(m.log, line)
}

// mayPass reports whether later may be appended while earlier is lost. The outbox has no copy of that, and only its own input waits for it.
func mayPass(later, earlier *modelLine, isFirstRun bool) bool {
	return earlier.isSkipped || earlier.isReplaced || !earlier.isResent && (later.group != earlier.group || later.group == 0 && isFirstRun)
}

// checkAppends checks rules 1 and 3 for the events that a run has added. newLines were first sent by that run.
func (m *orderModel) checkAppends(events []string, newLines []*modelLine) error {
	for _, line := range m.parseLog(events)[len(m.log):] {
		if slices.Contains(m.log, line) {
			return fmt.Errorf("%s is appended twice", line)
		}
		index := slices.Index(m.lines, line)
		for _, later := range m.lines[index+1:] {
			if later.key == line.key && slices.Contains(m.log, later) && !slices.Contains(line.passedBy, later) {
				return fmt.Errorf("%s follows %s", line, later)
			}
		}
		for _, earlier := range m.lines[:index] {
			if m.isLost(earlier) && mayPass(line, earlier, slices.Contains(newLines, line)) {
				earlier.passedBy = append(earlier.passedBy, line)
			}
		}
		m.log, line.wasSaved = append(m.log, line), true
	}
	return nil
}

// checkResult checks rules 2 and 4. firstPosition is that of m.log[0].
func (m *orderModel) checkResult(line *modelLine, result client.Result, firstPosition uint64) error {
	index := slices.Index(m.log, line)
	switch {
	case result.Outcome == client.Saved && (index < 0 || result.Receipt.Position != firstPosition+uint64(index)):
		return fmt.Errorf("%s has a receipt for position %d, and index %d in the log", line, result.Receipt.Position, index)
	case result.Outcome != client.Refused:
	case index >= 0:
		return fmt.Errorf("%s is in the log, and refused: %w", line, result.Err)
	case entry.GetCode(result.Err) != entry.CodeTypeNotAllowed && entry.GetCode(result.Err) != entry.CodeUnsafeChange:
		return fmt.Errorf("%s is refused: %w", line, result.Err)
	case strings.Contains(result.Err.Error(), "not tried again") && !slices.ContainsFunc(m.lines[slices.Index(m.lines, line)+1:], func(later *modelLine) bool { return later.key == line.key }):
		return fmt.Errorf("%s is the last line of its key, and stays refused", line)
	}
	return nil
}

// mayStop implements rule 5.
func (m *orderModel) mayStop() bool {
	return slices.ContainsFunc(m.lines, func(line *modelLine) bool { return line.mayBeLost && !line.isRequeued && !line.isReplaced })
}
