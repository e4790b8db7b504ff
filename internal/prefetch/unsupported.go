//go:build !amd64

package prefetch

func requestLines(*byte, int) {}
