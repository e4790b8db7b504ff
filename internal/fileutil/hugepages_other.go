//go:build unix && !linux

package fileutil

func enableHugePages([]byte) {}
