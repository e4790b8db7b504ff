package archive

import (
	"context"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
)

// UploaderGroup has an Uploader for each store of a Bucket. Each keeps a tail of its own, so that no store waits for the other.
type UploaderGroup struct {
	bucket    objectstore.Bucket
	uploaders []*Uploader
}

// NewUploaderGroup is NewUploader for a config.Bucket with any number of stores. checkOwnership replaces config.CheckOwnership.
func NewUploaderGroup(config Config, checkOwnership func(ctx context.Context, store objectstore.Bucket) error) *UploaderGroup {
	g := &UploaderGroup{bucket: config.Bucket}
	for index, store := range objectstore.ListStores(g.bucket) {
		config.Bucket, config.CheckOwnership = store, func(ctx context.Context) error { return checkOwnership(ctx, store) }
		g.uploaders = append(g.uploaders, NewUploader(config))
		g.uploaders[index].storeIndex = index
	}
	if len(g.uploaders) > 1 {
		g.uploaders[0].other, g.uploaders[1].other = g.uploaders[1], g.uploaders[0]
	}
	return g
}

func (g *UploaderGroup) runOnEach(run func(*Uploader) error) error {
	return objectstore.RunOnEachStore(g.bucket, func(index int, _ objectstore.Bucket) error { return run(g.uploaders[index]) })
}

// Run is Uploader.Run.
func (g *UploaderGroup) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for _, uploader := range g.uploaders {
		tasks.Go(func() { uploader.Run(ctx) })
	}
}

// ListStatuses returns that of each store. Of two, an error names its store.
func (g *UploaderGroup) ListStatuses() (statuses []Status) {
	for index, uploader := range g.uploaders {
		status := uploader.GetStatus()
		if len(g.uploaders) > 1 {
			status.Err = objectstore.WrapStoreError(index, status.Err)
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// ListUnknownNames returns Status.UnknownNames of all stores.
func (g *UploaderGroup) ListUnknownNames() (names []string) {
	for _, status := range g.ListStatuses() {
		names = append(names, status.UnknownNames...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// RequestVerification is Uploader.RequestVerification.
func (g *UploaderGroup) RequestVerification() {
	for _, uploader := range g.uploaders {
		uploader.RequestVerification()
	}
}

// ReportReplacement is Uploader.ReportReplacement for the store with storeIndex.
func (g *UploaderGroup) ReportReplacement(storeIndex int) {
	g.uploaders[storeIndex].ReportReplacement()
}

// HasLostRecords is Uploader.HasLostRecords for the store with storeIndex.
func (g *UploaderGroup) HasLostRecords(ctx context.Context, storeIndex int) bool {
	return g.uploaders[storeIndex].HasLostRecords(ctx)
}

// StoreThrough is Uploader.StoreThrough.
func (g *UploaderGroup) StoreThrough(ctx context.Context, position uint64) error {
	return g.runOnEach(func(u *Uploader) error { return u.StoreThrough(ctx, position) })
}

// RepairThrough is Uploader.RepairThrough.
func (g *UploaderGroup) RepairThrough(ctx context.Context, position uint64) error {
	return g.runOnEach(func(u *Uploader) error { return u.RepairThrough(ctx, position) })
}

// EraseThrough is Uploader.EraseThrough.
func (g *UploaderGroup) EraseThrough(ctx context.Context, position uint64) error {
	return g.runOnEach(func(u *Uploader) error { return u.EraseThrough(ctx, position) })
}

// PrepareObject is Uploader.PrepareObject.
func (g *UploaderGroup) PrepareObject(ctx context.Context, lastPosition uint64, isRewrite bool) error {
	return g.runOnEach(func(u *Uploader) error { return u.PrepareObject(ctx, lastPosition, isRewrite) })
}
