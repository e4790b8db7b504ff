//go:build !linux

package storage

func (f localFile) DropCache() {}

func (f localFile) WriteUncached(data []byte, offset int64) error {
	_, err := f.WriteAt(data, offset)
	return err
}

func (localFile) StartWriteback() {}

func (localFile) FreeIfRemoved() {}
