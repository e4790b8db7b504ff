//go:build unix && !linux

package transport

import "syscall"

func writeDescriptor(descriptor int, data []byte) (int, error) {
	return syscall.Write(descriptor, data)
}
