package revocations

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// fileHeader is followed by frames: the length and the CRC-32 of an api.ListRevocationsResponse, and that message.
	fileHeader       = "chainlog revocations 1\n"
	frameHeaderBytes = 8
	// fileRetryInterval follows a failed write.
	fileRetryInterval = 5 * time.Second
)

// File keeps a Pool across restarts, so that a shard which cannot accept a revocation bars its key while the shards with
// that revocation are down. Peers can supply its content again, so damage drops the rest of the file and stops nothing.
type File struct {
	pool *Pool
	path string
	// The first validBytes of the file hold the pool's first storedCount revocations.
	validBytes  int64
	storedCount uint64
}

// OpenFile adds the revocations at path to pool, which must be empty.
func OpenFile(pool *Pool, path string, logger *slog.Logger) *File {
	f := &File{pool: pool, path: path}
	data, err := os.ReadFile(path)
	remaining, hasHeader := bytes.CutPrefix(data, []byte(fileHeader))
	for hasHeader && len(remaining) > frameHeaderBytes {
		end, page := frameHeaderBytes+uint64(binary.BigEndian.Uint32(remaining)), new(api.ListRevocationsResponse)
		if end == frameHeaderBytes || end > uint64(len(remaining)) ||
			crc32.ChecksumIEEE(remaining[frameHeaderBytes:end]) != binary.BigEndian.Uint32(remaining[4:]) || proto.Unmarshal(remaining[frameHeaderBytes:end], page) != nil {
			break
		}
		pool.addPage(page, true)
		remaining = remaining[end:]
	}
	if f.validBytes, f.storedCount = int64(len(data)-len(remaining)), uint64(pool.size.Load()); len(remaining) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("the file of revocations is incomplete; the node reads the rest from its peers", "path", path, "valid_bytes", f.validBytes, "error", err)
	}
	return f
}

// Run stores each revocation that the pool gains, until ctx ends.
func (f *File) Run(ctx context.Context, logger *slog.Logger) {
	hasGrown := func() bool { return uint64(f.pool.size.Load()) > f.storedCount }
	for isRunning := true; isRunning; {
		if isRunning = f.pool.Growth.WaitUntil(ctx, hasGrown); !hasGrown() {
			continue
		}
		if err := f.appendUnstored(); err != nil {
			logger.Warn("the file of revocations was not extended", "path", f.path, "error", err)
			wait.Sleep(ctx, fileRetryInterval)
		}
	}
}

func (f *File) appendUnstored() error {
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var data []byte
	if f.validBytes == 0 || info.Size() < f.validBytes { // The file is new, or was deleted.
		f.validBytes, f.storedCount, data = 0, 0, []byte(fileHeader)
	}
	offset := f.storedCount
	for page := f.pool.buildPage(offset); len(page.Entries) > 0; page = f.pool.buildPage(offset) {
		encoded, err := proto.Marshal(&api.ListRevocationsResponse{Entries: page.Entries, SignerPaths: page.SignerPaths})
		if err != nil {
			return err
		}
		data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(data, uint32(len(encoded))), crc32.ChecksumIEEE(encoded))
		data, offset = append(data, encoded...), page.Next.Offset
	}
	_, err = file.WriteAt(data, f.validBytes)
	if err != nil { // A partial write must not keep the space of a full disk.
		return errors.Join(err, file.Truncate(f.validBytes))
	}
	if err := errors.Join(file.Truncate(f.validBytes+int64(len(data))), file.Sync(), fileutil.SyncDirectory(filepath.Dir(f.path))); err != nil {
		return err
	}
	f.validBytes, f.storedCount = f.validBytes+int64(len(data)), offset
	return nil
}
