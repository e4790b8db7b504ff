package main

import (
	"bytes"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// formatChunkSize is the number of records that one goroutine formats.
const formatChunkSize = 256

// printRecords formats on all cores, as the consumer verifies.
func (app *application) printRecords(shard entry.ShardName, records []client.Record, options *readOptions) {
	appendRecord := appendRecordText
	if app.isJSON {
		appendRecord = appendRecordJSON
	}
	if options.printsShard {
		appendRecord = func(lines []byte, record *client.Record) []byte {
			return appendShardRecord(lines, shard, record, app.isJSON)
		}
	}
	chunks := slices.Collect(slices.Chunk(records, formatChunkSize))
	outputs := make([][]byte, len(chunks))
	var group sync.WaitGroup
	for chunkIndex, chunk := range chunks {
		group.Go(func() {
			const lineOverheadBytes = 128
			sizeBytes := 0
			for index := range chunk {
				sizeBytes += len(chunk[index].Data) + lineOverheadBytes
			}
			output := make([]byte, 0, sizeBytes)
			for index := range chunk {
				if options.selectsRecord(&chunk[index], app.isJSON) {
					output = appendRecord(output, &chunk[index])
				}
			}
			outputs[chunkIndex] = output
		})
	}
	group.Wait()
	for _, output := range outputs {
		app.writeOutput(output)
	}
}

// appendShardRecord appends the lines of record, each with the name of shard.
func appendShardRecord(lines []byte, shard entry.ShardName, record *client.Record, isJSON bool) []byte {
	if isJSON {
		lines = appendJSONString(append(lines, `{"shard":`...), string(shard))
		offset := len(lines)
		lines = appendRecordJSON(lines, record)
		lines[offset] = ',' // It was the record's opening brace.
		return lines
	}
	for line := range bytes.Lines(appendRecordText(nil, record)) {
		lines = append(append(append(lines, shard...), ' '), line...)
	}
	return lines
}
