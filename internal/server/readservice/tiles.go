package readservice

import (
	"encoding/binary"
	"net/http"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// TilesPathPrefix and a shard's name form the root of that shard's C2SP
// tlog-tiles layout. Its entries are chain hashes, so it holds no record and is public.
const TilesPathPrefix = "/tiles/"

const (
	tileHeight = 8
	// maxTileLevel is the highest level at which a tree of fewer than 2^63 leaves has a tile.
	maxTileLevel = 7
	// entriesLevel is the level that tlog.ParseTilePath gives an entry bundle.
	entriesLevel = -1
)

func (s *Service) serveTiles(writer http.ResponseWriter, request *http.Request) {
	path := strings.TrimPrefix(request.URL.Path, TilesPathPrefix)
	var body []byte
	var err error
	contentType, cacheControl := "application/octet-stream", "public, max-age=31536000, immutable"
	if name, found := strings.CutSuffix(path, "/checkpoint"); found {
		contentType, cacheControl = "text/plain; charset=utf-8", "no-store"
		body, err = s.readCheckpointFile(name)
	} else {
		body, err = s.readTileFile(path)
	}
	switch entry.GetCode(err) {
	case "":
		writer.Header().Set("Content-Type", contentType)
		writer.Header().Set("Cache-Control", cacheControl)
		// A failed write means that the client is gone.
		_, _ = writer.Write(body)
	case entry.CodeNotFound, entry.CodeUnknownShard, entry.CodeWrongCountry, entry.CodeInvalidArgument:
		http.Error(writer, err.Error(), http.StatusNotFound)
	default:
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	}
}

func (s *Service) readCheckpointFile(name string) ([]byte, error) {
	shard, err := s.FindShard(name)
	if err != nil {
		return nil, err
	}
	_, note := shard.GetHead()
	if note == nil {
		return nil, entry.Errorf(entry.CodeNotReady, "this replica has no signed head of shard %s yet", shard.name)
	}
	return note, nil
}

// readTileFile returns the file at SHARD/tile/LEVEL/INDEX[.p/WIDTH], where LEVEL may be "entries".
func (s *Service) readTileFile(path string) ([]byte, error) {
	const separator = "/tile/"
	split := strings.LastIndex(path, separator)
	if split < 0 || strings.HasPrefix(path[split:], separator+"data/") {
		return nil, entry.Errorf(entry.CodeNotFound, "path %q is neither a checkpoint nor a tile", path)
	}
	// The tlog package's paths differ only in the height and in the name of the entries' level.
	tile, err := tlog.ParseTilePath("tile/8/" + strings.Replace(path[split+len(separator):], "entries/", "data/", 1))
	if err != nil || tile.L > maxTileLevel {
		return nil, entry.Errorf(entry.CodeNotFound, "path %q is not a valid tile path", path)
	}
	shard, err := s.FindShard(path[:split])
	if err != nil {
		return nil, err
	}
	size, _ := shard.GetHead()
	hashCount := size >> (tileHeight * max(tile.L, 0))
	if uint64(tile.N) > hashCount>>tileHeight || uint64(tile.N)<<tileHeight+uint64(tile.W) > hashCount {
		return nil, entry.Errorf(entry.CodeNotFound, "tile %q is beyond the head of size %d", path, size)
	}
	var hashes []entry.Hash
	if start := uint64(tile.N) << tileHeight; tile.L == entriesLevel {
		hashes, err = shard.store.ReadChainHashes(start+1, start+uint64(tile.W))
	} else {
		hashes, err = shard.store.ReadTile(tile.L, uint64(tile.N), tile.W)
	}
	var body []byte
	for _, hash := range hashes {
		if tile.L == entriesLevel {
			body = binary.BigEndian.AppendUint16(body, uint16(len(hash)))
		}
		body = append(body, hash[:]...)
	}
	return body, shard.convertError(err)
}
