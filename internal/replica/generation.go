package replica

// foundShard starts the first generation. Only the first node of the only replica set does, and
// only if every node holds nothing: a majority would not do, since one wiped replica and one that
// never started are a majority.
func (r *Replica) foundShard() {
	sets := r.config.Placement.Sets
	if len(sets) != 1 || sets[0].Nodes[0] != r.config.Node || r.applied.Position > 0 || r.state.generation != 0 || r.snapshot != nil {
		return
	}
	isNew := r.state.isNew
	for _, node := range sets[0].Nodes[1:] {
		answer := r.survey.answers[node]
		if answer == nil || answer.hasLog || answer.position > 0 {
			return
		}
		isNew = isNew || answer.isNew
	}
	if isNew {
		r.startGeneration()
	}
}

// startGeneration makes this replica, with its whole log, the only voter of a new generation. The
// others join as learners, and appends wait until a majority of the replica set votes.
func (r *Replica) startGeneration() {
	generation := uint64(max(r.now.Wall, 0))
	for _, p := range append(r.listReports(), r.buildReport()) {
		generation = max(generation, p.generation+1, p.appliedGeneration+1)
	}
	r.stopRaft()
	r.cancelSnapshot()
	if !r.hasLog() {
		r.resetLog(memoryLog{base: r.applied.id}, membership{})
		r.state.commit = r.applied.id.index
	}
	r.state = durableState{
		id:         generateRaftID(r.config.Node, r.random),
		generation: generation,
		diskEpoch:  r.config.DiskEpoch,
		term:       max(r.state.term, r.log.getLastID().term),
		commit:     r.state.commit,
		isFounder:  true,
	}
	r.membership = newFounderMembership(r.state)
	r.config.Logger.Info("starting a generation", "generation", generation, "raft_id", r.state.id, "position", r.applied.Position)
	r.rewriteAndHold()
	latest := r.survey.latest
	r.restartSurvey()
	r.survey.latest = latest
	r.startRaft()
}

func newFounderMembership(state durableState) membership {
	return membership{generation: state.generation, voters: []uint64{state.id}}
}
