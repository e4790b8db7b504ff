package view

import "time"

const (
	// smallSaveBytes is the initial credit, and the largest save of a view that changes faster than its budget can follow.
	smallSaveBytes = 16 << 20
	// bytesPerChange is about what saves write for one change, as some rows change repeatedly.
	bytesPerChange = 512
)

// saveBudget limits what one shard saves while it runs. A save starts once the credit covers its first round. Each round is then
// charged to an allowance: the credit, which keeps growing, and an overdraft of smallSaveBytes plus the cost of that first round.
// So a save whose rounds halve always ends, and one that follows a growing table stops, and continues once it has credit again.
type saveBudget struct {
	bytesPerSecond, creditBytes float64
	// allowanceBytes is what the current save had left at checkedAt, after the rounds so far.
	allowanceBytes float64
	// checkedAt and changeCount are those of the last call of allowsSave, or of the last save.
	checkedAt   time.Time
	changeCount int
}

func newSaveBudget(bytesPerSecond int64) saveBudget {
	return saveBudget{bytesPerSecond: float64(bytesPerSecond), creditBytes: smallSaveBytes, checkedAt: time.Now()}
}

// allowsSave reports whether a state of stateBytes may write costBytes, for changeCount unsaved changes.
func (b *saveBudget) allowsSave(costBytes, stateBytes, changeCount int) bool {
	seconds := time.Since(b.checkedAt).Seconds()
	isQuiet := float64(changeCount-b.changeCount) <= b.bytesPerSecond/bytesPerChange*seconds
	b.creditBytes = min(b.creditBytes+seconds*b.bytesPerSecond, float64(smallSaveBytes+2*stateBytes))
	b.checkedAt, b.changeCount = time.Now(), changeCount
	b.allowanceBytes = b.creditBytes + float64(smallSaveBytes+costBytes)
	return float64(costBytes) <= b.creditBytes && (isQuiet || costBytes <= smallSaveBytes)
}

// allowsRound reports whether the save that allowsSave has allowed may write costBytes more, and if so charges them.
func (b *saveBudget) allowsRound(costBytes int) bool {
	if float64(costBytes) > b.allowanceBytes+time.Since(b.checkedAt).Seconds()*b.bytesPerSecond {
		return false
	}
	b.allowanceBytes -= float64(costBytes)
	return true
}

// getChangeLimit returns the number of changes that the budget covers between two saves.
func (b *saveBudget) getChangeLimit() int {
	return int(min(b.bytesPerSecond/bytesPerChange*2*maxSavePause.Seconds(), maxChangeLimit))
}

// chargeSave follows a save that allowsSave has allowed.
func (b *saveBudget) chargeSave(writtenBytes int64) {
	b.creditBytes, b.changeCount = b.creditBytes-float64(writtenBytes), 0
}
