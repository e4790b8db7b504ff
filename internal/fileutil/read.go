package fileutil

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"os"
)

// Limits for ReadFile.
const (
	// MaxSettingsBytes limits configurations, trust files, keys, certificates and heads.
	MaxSettingsBytes = 16 << 20
	// MaxManifestBytes limits the files whose size grows with a shard's history or grants.
	MaxManifestBytes = 1 << 30
)

// ReadFile is os.ReadFile that refuses more than maxBytes, also from a pipe or a device.
func ReadFile(path string, maxBytes int64) ([]byte, error) {
	return ReadFileInto(new(bytes.Buffer), path, maxBytes)
}

// ReadFileInto is ReadFile with the result in the memory of buffer.
func ReadFileInto(buffer *bytes.Buffer, path string, maxBytes int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() <= maxBytes {
		buffer.Reset()
		buffer.Grow(int(info.Size()) + bytes.MinRead)
		if byteCount, err := buffer.ReadFrom(io.LimitReader(file, maxBytes+1)); byteCount <= maxBytes {
			return buffer.Bytes(), err
		}
	}
	return nil, &os.PathError{Op: "read", Path: path, Err: fmt.Errorf("the file exceeds the limit of %d bytes", maxBytes)}
}

// ReadKeyPair is tls.LoadX509KeyPair for files of at most MaxSettingsBytes.
func ReadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, certificateErr := ReadFile(certificatePath, MaxSettingsBytes)
	key, keyErr := ReadFile(keyPath, MaxSettingsBytes)
	if err := cmp.Or(certificateErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}
