package main

import (
	"bytes"
	"io"
	"os"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// checkOutputFile fails if path holds a key or a certificate, which may be the only copy.
func checkOutputFile(path string) error {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return nil // The write reports a path that it cannot use.
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	prefix, err := io.ReadAll(io.LimitReader(file, 64))
	if bytes.Contains(prefix, []byte("-----BEGIN ")) {
		return entry.Errorf(entry.CodeAlreadyExists, "%s holds a key or a certificate and was not replaced; choose another path", path)
	}
	return err
}
