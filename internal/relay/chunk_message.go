package relay

import (
	"github.com/klauspost/compress/s2"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// NewChunkResponse returns the answer to request. A chunk is compressed once, and relays pass that form on.
func NewChunkResponse(request *api.GetChunkRequest, chunk []byte) *api.GetChunkResponse {
	if !request.AcceptsCompressed {
		return &api.GetChunkResponse{Chunk: chunk}
	}
	return &api.GetChunkResponse{Chunk: s2.Encode(nil, chunk), IsCompressed: true}
}

// convertResponse returns response in a form that request accepts.
func convertResponse(request *api.GetChunkRequest, response *api.GetChunkResponse) (*api.GetChunkResponse, error) {
	if request.AcceptsCompressed {
		return response, nil
	}
	chunk, err := decompressChunk(response)
	return &api.GetChunkResponse{Chunk: chunk}, err
}

func decompressChunk(response *api.GetChunkResponse) ([]byte, error) {
	if !response.IsCompressed {
		return response.Chunk, nil
	}
	if length, err := s2.DecodedLen(response.Chunk); err != nil || length > snapshot.MaxChunkSize {
		return nil, entry.Errorf(entry.CodeInvalidSnapshot, "a compressed chunk declares no length of at most %d bytes", snapshot.MaxChunkSize)
	}
	return s2.Decode(nil, response.Chunk)
}

// fetchedChunk is a chunk that a check has accepted, and the response that carried it.
type fetchedChunk struct {
	data     []byte
	response *api.GetChunkResponse
}

func checkResponse(response *api.GetChunkResponse, check func(chunk []byte) error) (fetchedChunk, error) {
	data, err := decompressChunk(response)
	if err == nil {
		err = check(data)
	}
	if err != nil {
		return fetchedChunk{}, err
	}
	return fetchedChunk{data, response}, nil
}
