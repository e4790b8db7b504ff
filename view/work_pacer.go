package view

import (
	"context"
	"time"
)

// maxWorkSlice is how long background work keeps a processor. Goroutines have no priorities, and
// the runtime would let it delay the tail for 10 ms.
const maxWorkSlice = 500 * time.Microsecond

// workPacer cuts one goroutine's work into slices, and measures it.
type workPacer struct {
	resumedAt time.Time
	workTime  time.Duration
}

// yieldProcessor sleeps briefly at the end of a slice, unless ctx has ended. Unlike runtime.Gosched,
// a sleep lets the processor poll the network.
func (p *workPacer) yieldProcessor(ctx context.Context) {
	if time.Since(p.resumedAt) >= maxWorkSlice && ctx.Err() == nil {
		p.excludeWait(func() { time.Sleep(maxWorkSlice) })
	}
}

// excludeWait calls wait, whose duration is no work.
func (p *workPacer) excludeWait(wait func()) {
	p.workTime = p.getWorkTime()
	wait()
	p.resumedAt = time.Now()
}

func (p *workPacer) getWorkTime() time.Duration { return p.workTime + time.Since(p.resumedAt) }
