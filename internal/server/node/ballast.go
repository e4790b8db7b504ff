package node

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/wal"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// A ballast is a file that holds space back from other users of the disk.
const (
	// startBallastName is deleted by a start on a full disk: the index and the write-ahead log write when they open.
	// It is also deleted if the disk is still full without the segments of a replaced replica.
	startBallastName = "ballast"
	// authorityBallastName is deleted when a write, or a wipe of the write-ahead log, finds no space. Events are refused long before
	// that, so its space goes to revocations, tombstones and their compaction.
	authorityBallastName = "ballast-authority"
	ballastBytes         = 16 << 20
	// ballastCheckInterval is also the delay of the first check, which keeps the write out of the start.
	ballastCheckInterval = 10 * time.Second
)

func (n *Node) removeBallast(name string) error {
	err := os.Remove(filepath.Join(n.config.DataDirectory, name))
	if err == nil {
		n.logger.Warn("the disk is full; deleted a ballast file", "file", name)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("release the ballast in data_directory %s: %w", n.config.DataDirectory, err)
	}
	return nil
}

// isSpaceExhausted reports whether the disk has less free space than a ballast holds.
func (n *Node) isSpaceExhausted() bool {
	freeBytes, err := fileutil.GetFreeBytes(n.config.DataDirectory)
	return err == nil && freeBytes < ballastBytes
}

// releaseBallast makes room for a start, or for the deletion of a replica, on a full disk.
func (n *Node) releaseBallast(context.Context) error {
	if n.isSpaceExhausted() {
		return n.removeBallast(startBallastName)
	}
	return nil
}

// checkSpace tells the replicas and the peers how full the disk is, and unblocks writes that found no space.
func (n *Node) checkSpace() {
	writeErr := n.env.Store.GetWriteMonitor().CheckSpace()
	err, level := cmp.Or(n.env.Log.CheckSpace(), writeErr), replica.SpaceAvailable
	freeBytes, statErr := fileutil.GetFreeBytes(n.config.DataDirectory)
	if statErr == nil {
		// An entry that is only in the write-ahead log will take its size again in a segment.
		unstoredBytes := n.env.Log.CountNeededBytes()
		if reserveBytes := cmp.Or(n.config.ReserveBytes, wal.DefaultReserveBytes); err == nil && freeBytes-unstoredBytes < reserveBytes {
			err = fmt.Errorf("%w: %d bytes are free, entries that are only in the write-ahead log need %d of them, and reserve_bytes is %d; free some space",
				wal.ErrDiskFull, freeBytes, unstoredBytes, reserveBytes)
		}
		n.env.SetFreeBytes(freeBytes-unstoredBytes, err != nil)
	}
	if writeErr != nil || err != nil && n.isSpaceExhausted() {
		level = replica.SpaceExhausted
	} else if err != nil {
		level = replica.SpaceBelowReserve
	}
	n.env.Monitor.SetSpace(level)
	n.health.recordProblem(n.logger, problemDiskFull, err)
	// If the rewrite would still not fit, another user of the disk could take the space that revocations need.
	rewriteBytes := n.env.TakeDeferredRewriteBytes()
	isLogWaiting := rewriteBytes > 0 && rewriteBytes <= freeBytes+ballastBytes || n.env.Log.GetStatus().StallDuration > diskCheckInterval
	if writeErr != nil || err != nil && isLogWaiting {
		if err := n.removeBallast(authorityBallastName); err != nil {
			n.logger.Warn("a ballast file was not deleted", "error", err)
		}
	}
}

// runBallastCreation creates the missing ballast files whenever the disk has room for events.
func (n *Node) runBallastCreation(ctx context.Context) error {
	for wait.Sleep(ctx, ballastCheckInterval) {
		if n.health.hasProblem(problemDiskFull) {
			continue
		}
		if err := n.createBallast(); err != nil {
			n.logger.Warn("a ballast file was not created", "error", err)
		}
	}
	return nil
}

func (n *Node) createBallast() error {
	for _, name := range []string{startBallastName, authorityBallastName} {
		path := filepath.Join(n.config.DataDirectory, name)
		if info, err := os.Stat(path); err == nil && info.Size() == ballastBytes || n.isSpaceExhausted() {
			continue
		}
		// Random bytes take their space on a file system that compresses, too. crypto/rand would be
		// slower, and a garbage collection cannot preempt it (journal/decisions/garbage-collection.md).
		var seed [32]byte
		cryptorand.Read(seed[:])
		content := make([]byte, ballastBytes)
		_, _ = rand.NewChaCha8(seed).Read(content) // never fails
		if err := os.WriteFile(path, content, 0o600); err != nil {
			return err
		}
	}
	return nil
}
