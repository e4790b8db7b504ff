package node

// isMarkerRestorable reports whether an image can hold the restart marker together with the data.
// macOS mounts no file system in memory by default.
func isMarkerRestorable(Config) (bool, error) { return true, nil }
