package schedule

import "time"

const (
	// maxRoundScale bounds the multiple of Config.RoundInterval to which late rounds extend the interval.
	maxRoundScale = 8
	// The interval is at least latenessFactor times the mean lateness of the rounds.
	latenessFactor = 2
	// latenessSmoothing is the inverse weight of a sample in that mean.
	latenessSmoothing = 64
)

// computeRoundInterval returns the interval for a mean time of lateness from a round's due time to its
// admissions. Only a lack of CPU lengthens that time, so a slow network or disk adds no wait.
func (s *Scheduler) computeRoundInterval(lateness time.Duration) time.Duration {
	interval := s.config.RoundInterval
	for interval < latenessFactor*lateness && interval < maxRoundScale*s.config.RoundInterval {
		interval *= 2
	}
	return interval
}

// addToRound makes the next round schedule task.
func (s *Scheduler) addToRound(task *Task) {
	s.mutex.Lock()
	s.admissions = append(s.admissions, task)
	needsWorker := !s.areRoundsRunning
	s.areRoundsRunning = true
	s.mutex.Unlock()
	if needsWorker {
		s.StartWorker(s.runRounds)
	}
}

// runRounds returns after a round without admissions. Rounds start at multiples of their interval on the
// wall clock, so that those of all nodes share proposals and syncs. A wrong clock only loses that saving.
func (s *Scheduler) runRounds() {
	var tasks []*Task
	for {
		interval, now := s.computeRoundInterval(s.lateness), time.Now()
		delay := interval - time.Duration(uint64(now.UnixNano())%uint64(interval))
		time.Sleep(delay)
		s.config.ReadRequests(maxRoundScale * interval)
		s.lateness += (min(time.Since(now)-delay, 2*interval) - s.lateness) / latenessSmoothing
		s.mutex.Lock()
		tasks, s.admissions = s.admissions, tasks[:0]
		s.areRoundsRunning = len(tasks) > 0
		s.mutex.Unlock()
		if len(tasks) == 0 {
			s.config.ReadRequests(0)
			return
		}
		for _, task := range tasks {
			task.isInRound.Store(false)
			task.Schedule()
		}
		clear(tasks)
	}
}
