package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/tools/ingest"
	"github.com/ridgeway-exchange/chainlog/internal/tools/jsonlines"
	"github.com/ridgeway-exchange/chainlog/internal/tools/proxy"
)

func (h *proxyHandler) serveAppend(writer http.ResponseWriter, request *http.Request) {
	shard, content, err := parseAppendRequest(writer, request)
	result := client.Result{Outcome: client.Refused, Err: err}
	if err == nil {
		for _, event := range content.Events {
			content.RequestKeys = append(content.RequestKeys, event.Key)
		}
		var keys keyNormalizer
		keys.normalizeKeys(content.Events)
		keys.printSummary(&application{stderr: noticeWriter(writer.Header())})
		// The append's own timeout comes first, and its result says more.
		ctx, cancel := context.WithTimeout(request.Context(), h.app.timeout+time.Second)
		defer cancel()
		result = h.appender.AppendEvents(ctx, shard, request.Header.Get("Idempotency-Key"), content)
	}
	line := newResultLine(shard, result)
	proxy.WriteJSON(writer, line.Code, line)
}

func parseAppendRequest(writer http.ResponseWriter, request *http.Request) (_ entry.ShardName, content proxy.Content, _ error) {
	query, err := parseProxyQuery(request, []string{"shard"}, []string{"format"})
	if err != nil {
		return "", content, err
	}
	shard, err := entry.ParseShardName(query.Get("shard"))
	if err != nil {
		return "", content, err
	}
	if keys := request.Header.Values("Idempotency-Key"); len(keys) > 1 || len(keys) == 1 && keys[0] == "" {
		return shard, content, newUsageError("the Idempotency-Key header is empty or repeated")
	}
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, jsonlines.MaxLineBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return shard, content, entry.Errorf(entry.CodeEntryTooLarge, "the body exceeds %d bytes; an entry holds at most %d", jsonlines.MaxLineBytes, entry.MaxEntryBytes)
	} else if err != nil {
		return shard, content, newUsageError("read the body: %v", err)
	}
	switch format := query.Get("format"); {
	case !query.Has("format"):
		content.Events, content.IfLastPosition, err = jsonlines.ParseEvents(body)
	case format == formatEPCIS:
		content.Events, err = parseEPCISEntry(body)
	default:
		err = newUsageError("parameter format is %.40q; expected %s, or no format", format, formatEPCIS)
	}
	return shard, content, err
}

// parseEPCISEntry returns the events of a whole document as one entry, so that a request still has one outcome.
func parseEPCISEntry(body []byte) ([]entry.Event, error) {
	document, err := epcis.ReadDocument(bytes.NewReader(body))
	if err != nil {
		return nil, newUsageError("%v; nothing was saved", err)
	}
	merged, _ := ingest.MergeEntries(ingest.MapEPCISDocument(document))
	switch {
	case merged.Err != nil:
		// ReadDocument has checked each event by itself.
		return nil, entry.Errorf(entry.CodeEntryTooLarge, "the document exceeds one entry of %d keys and %d bytes; divide it, or use 'chainlog append --format epcis'", entry.MaxEvents, entry.MaxEntryBytes)
	case len(merged.Events) == 0:
		return nil, newUsageError("the document has no event")
	}
	return merged.Events, nil
}
