//go:build !linux

package fileutil

func enableHugePages([]byte) {}
