package client

import (
	"bytes"
	"cmp"
	"slices"

	"go.etcd.io/bbolt"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// droppedKey replaces the key of a refused event, since the encoding needs one.
const droppedKey = "?"

// encodeWithoutPayloads returns the stored form of a refused entry under DropsRefusedPayloads, which lacks the keys too.
func encodeWithoutPayloads(events []entry.Event) []byte {
	return encodeUnsigned(cloneWithoutPayloads(events))
}

func cloneWithoutPayloads(events []entry.Event) []entry.Event {
	events = slices.Clone(events)
	for index := range events {
		events[index].Key, events[index].Payload = []byte(droppedKey), nil
	}
	return events
}

// deleteKeys deletes the keys with prefix that isObsolete accepts. bucket may be nil.
func deleteKeys(bucket *bbolt.Bucket, prefix []byte, isObsolete func(key []byte) bool) (err error) {
	if bucket == nil {
		return nil
	}
	var keys [][]byte
	cursor := bucket.Cursor()
	for key, _ := cursor.Seek(prefix); key != nil && bytes.HasPrefix(key, prefix); key, _ = cursor.Next() {
		if isObsolete(key) {
			keys = append(keys, key)
		}
	}
	for _, key := range keys {
		err = cmp.Or(err, bucket.Delete(key))
	}
	return err
}
