package shard

// UpdateDiskEpoch gives the replica the log's current disk epoch. The result is closed once the replica
// sends no more messages under an earlier one.
func (s *Runner) UpdateDiskEpoch() <-chan struct{} {
	done := make(chan struct{})
	if !s.raftCalls.post(func() {
		s.replica.SetDiskEpoch(s.env.Log.GetIdentity().DiskEpoch)
		close(done)
	}) {
		close(done)
	}
	return done
}
