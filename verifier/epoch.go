package verifier

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// GetEpochNumber returns the number of the last accepted epoch, or 0 if there is none.
func (v *Verifier) GetEpochNumber() uint64 {
	if len(v.epochs) == 0 {
		return 0
	}
	return v.epochs[len(v.epochs)-1].Number
}

// ListEpochs returns the accepted epochs in order. The caller must not modify them.
func (v *Verifier) ListEpochs() []entry.Epoch { return v.epochs }

// BuildEpoch returns an epoch entry for the next position, ready for Apply. It returns nil if Apply would
// reject it, as before the genesis or if number is not above GetEpochNumber.
func (v *Verifier) BuildEpoch(number uint64, lostNodes []uint16) *Prepared {
	if v.GetPosition() == 0 || number <= v.GetEpochNumber() {
		return nil
	}
	built := entry.Entry{Kind: entry.KindEpoch, Epoch: &entry.Epoch{Number: number, BaseSize: v.GetPosition(), BaseRoot: v.ComputeRoot(), LostNodes: lostNodes}}
	if built.Validate() != nil {
		return nil
	}
	return &Prepared{Data: built.Encode(), Entry: built, Digest: built.ComputeDigest(v.shardID)}
}

func (v *Verifier) checkEpoch(epoch *entry.Epoch) *entry.Error {
	if epoch.BaseSize != v.GetPosition() || epoch.BaseRoot != v.ComputeRoot() {
		return entry.Errorf(entry.CodeInvalidTarget, "epoch %d has base size %d and base root %s, expected %d and %s", epoch.Number, epoch.BaseSize, epoch.BaseRoot, v.GetPosition(), v.ComputeRoot())
	}
	if epoch.Number <= v.GetEpochNumber() {
		return entry.Errorf(entry.CodeInvalidTarget, "epoch number %d is not above the earlier %d", epoch.Number, v.GetEpochNumber())
	}
	return nil
}

func (v *Verifier) applyEpoch(epoch entry.Epoch) {
	v.epochs = append(slices.Clip(v.epochs), epoch)
	if v.registry != nil {
		v.registry = v.registry.ApplyEpochs(v.epochs)
	}
}

func encodeEpochs(v *Verifier) (content []byte) {
	for _, epoch := range v.epochs {
		content = codec.AppendBytes(content, epoch.AppendEncoding(nil))
	}
	return content
}

func decodeEpochs(v *Verifier, reader *codec.Reader) {
	for previous := (entry.Epoch{}); reader.GetError() == nil && reader.HasMore(); {
		epoch, err := entry.DecodeEpoch(reader.ReadBytes())
		if err != nil || epoch.Number <= previous.Number || epoch.BaseSize <= previous.BaseSize || epoch.BaseSize >= v.GetPosition() {
			reader.Fail("the epoch after number %d is malformed or out of order", previous.Number)
			return
		}
		v.epochs, previous = append(v.epochs, epoch), epoch
	}
	if v.registry != nil {
		v.registry = v.registry.ApplyEpochs(v.epochs)
	}
}
