package revocations

// MayHavePausedSince reports whether the process may have been paused since refresh began.
// It is exact for a node that polls no peer, where only a pause begins a refresh.
func (r *Refresher) MayHavePausedSince(refresh *Refresh) bool {
	// step begins the next refresh before it sets tickTime.
	return r.wasPaused() || r.GetRefresh() != refresh
}
