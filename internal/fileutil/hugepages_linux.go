package fileutil

import "golang.org/x/sys/unix"

func enableHugePages(mapping []byte) {
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // A kernel without transparent huge pages rejects the advice.
}
