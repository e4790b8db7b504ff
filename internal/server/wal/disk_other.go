//go:build !linux

package wal

import "os"

func openForWriting(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
}

func (f systemFile) syncData() error { return f.Sync() }
