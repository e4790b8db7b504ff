package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// The ballast is a file that holds back the space that a start needs. The index and the write-ahead
// log write when they open, so without it a node could not start on a full disk.
const (
	ballastFileName = "ballast"
	ballastBytes    = 16 << 20
	// ballastCheckInterval is also the delay of the first check, which keeps the write out of the start.
	ballastCheckInterval = 10 * time.Second
)

func (n *Node) getBallastPath() string { return filepath.Join(n.config.DataDirectory, ballastFileName) }

// releaseBallast deletes the ballast if the disk has less free space than it holds.
func (n *Node) releaseBallast(context.Context) error {
	freeBytes, err := fileutil.GetFreeBytes(n.config.DataDirectory)
	if err == nil && freeBytes < ballastBytes {
		n.logger.Warn("the disk is full; deleting the ballast to start", "free_bytes", freeBytes)
		err = os.Remove(n.getBallastPath())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("release the ballast in data_directory %s: %w", n.config.DataDirectory, err)
	}
	return nil
}

// runBallastCreation creates the ballast as soon as the disk has room for appends.
func (n *Node) runBallastCreation(ctx context.Context) error {
	for wait.Sleep(ctx, ballastCheckInterval) {
		if n.health.spaceError.Load() != nil {
			continue
		}
		err := n.createBallast()
		if err == nil {
			break
		}
		n.logger.Warn("the ballast was not created", "error", err)
	}
	return nil
}

func (n *Node) createBallast() error {
	if info, err := os.Stat(n.getBallastPath()); err == nil && info.Size() == ballastBytes {
		return nil
	}
	// Random bytes take their space on a file system that compresses, too.
	content := make([]byte, ballastBytes)
	rand.Read(content)
	return os.WriteFile(n.getBallastPath(), content, 0o600)
}
