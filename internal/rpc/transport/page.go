package transport

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
)

const (
	// pageBufferBytes holds a response with a page of the server's default size.
	pageBufferBytes = 1<<20 + 32<<10
	// The numbers of ReadResponse.page and Page.records.
	pageField, recordsField protowire.Number = 1, 3
)

var pageBuffers = sync.Pool{New: func() any { return bytes.NewBuffer(make([]byte, 0, pageBufferBytes)) }}

// ReadPage calls ReadService.Read at baseURL. The page's records are in a buffer that the optional
// release recycles, because Connect's own buffers and copies cost an audit a fifth of its CPU time.
func ReadPage(ctx context.Context, httpClient *http.Client, baseURL string, request *api.ReadRequest) (_ *api.Page, release func(), _ error) {
	receiver := &pageReceiver{client: httpClient}
	response, err := apiconnect.NewReadServiceClient(receiver, baseURL, ClientOptions).Read(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, nil, err
	}
	page := response.Msg.GetPage()
	if page != nil && receiver.records != nil {
		page.Records = receiver.records
	}
	return page, func() { pageBuffers.Put(receiver.buffer) }, nil
}

// pageReceiver is a connect.HTTPClient for one call. It takes the records out of the response's body.
type pageReceiver struct {
	client  *http.Client
	buffer  *bytes.Buffer
	records []byte
}

func (r *pageReceiver) Do(request *http.Request) (*http.Response, error) {
	response, err := r.client.Do(request)
	if err != nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	defer response.Body.Close()
	r.buffer = pageBuffers.Get().(*bytes.Buffer)
	r.buffer.Reset()
	if _, err := r.buffer.ReadFrom(io.LimitReader(response.Body, MaxMessageBytes+1)); err != nil {
		return nil, err
	}
	// Connect refuses a body that is too long or malformed.
	body := r.buffer.Bytes()
	if len(body) <= MaxMessageBytes {
		body, r.records = cutRecords(body)
	}
	received := *response
	received.Body, received.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return &received, nil
}

// cutRecords returns an encoded ReadResponse without its page's records, and those. It returns the
// whole of response, and nil, unless that is exactly one well-formed page.
func cutRecords(response []byte) (remainder, records []byte) {
	page, isPage := decodeBytesField(response, pageField)
	if !isPage {
		return response, nil
	}
	var otherFields []byte
	for len(page) > 0 {
		_, _, length := protowire.ConsumeField(page)
		if length < 0 {
			return response, nil
		}
		if value, isRecords := decodeBytesField(page[:length], recordsField); isRecords {
			records = value
		} else {
			otherFields = append(otherFields, page[:length]...)
		}
		page = page[length:]
	}
	return protowire.AppendBytes(protowire.AppendTag(nil, pageField, protowire.BytesType), otherFields), records
}

// decodeBytesField returns the value of data if that is exactly one length-delimited field with the expected number.
func decodeBytesField(data []byte, expected protowire.Number) (value []byte, isValid bool) {
	number, wireType, tagLength := protowire.ConsumeTag(data)
	if tagLength < 0 || number != expected || wireType != protowire.BytesType {
		return nil, false
	}
	value, length := protowire.ConsumeBytes(data[tagLength:])
	return value, length >= 0 && tagLength+length == len(data)
}
