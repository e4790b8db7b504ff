package registrycopy

import (
	"bytes"
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// ReadStored returns the registry that the intact first records of the copy in a storage's directory define, or else initial.
// Unlike Open, it changes no file, and checks no head.
func ReadStored(ctx context.Context, directory string, initial *registry.State) *registry.State {
	definition, _ := initial.GetShard(initial.GetName())
	state := verifier.New(definition.ID)
	// Open reports a copy that is missing or damaged.
	_ = storage.VisitRecords(ctx, directory, getStorageName(definition.Name), func(record entry.Record) {
		if record.Position == state.GetPosition()+1 {
			state.Apply(&verifier.Prepare(definition.ID, [][]byte{bytes.Clone(record.Data)})[0], record.Timestamp)
		}
	})
	if state.GetRegistry() == nil {
		return initial
	}
	return state.GetRegistry()
}
