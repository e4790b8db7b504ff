// Package erasure tests erasure, compaction and backups on real processes.
package erasure
