// Package wal is the write-ahead log that all the shards of one node share, so that one
// fdatasync serves them all.
//
// A single goroutine writes the log as a series of checksummed batches. It starts a batch as soon
// as the previous one is durable, so a lone record costs one sync and batches grow with load.
// Because a batch is never written before its predecessor is synced, its header's own file number
// and offset are the last synced position. Open therefore treats damage that is followed by a
// later batch as a loss of synced data, and any other damage as a torn tail.
//
// Damage to the newest batch, the loss of the newest files and a restored disk image all look like
// a log that simply ends earlier. The restart marker detects them: see MarkerState.
package wal
