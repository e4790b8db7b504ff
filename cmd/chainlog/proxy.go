package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/ingest"
	"github.com/ridgeway-exchange/chainlog/internal/tools/jsonlines"
	"github.com/ridgeway-exchange/chainlog/internal/tools/proxy"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
)

func newProxyCommand(app *application) *cobra.Command {
	var listenAddress, stateDirectory string
	command := &cobra.Command{
		Use:   "proxy --listen ADDRESS",
		Short: "Append, subscribe and read over plain HTTP, for a program on this machine",
		Long: `Signs and verifies for a program that sends plain JSON over HTTP. It writes the files "url" and "token"
to its state directory, and prints "ready". Each request needs "Authorization: Bearer TOKEN".

  POST /v1/append?shard=S           one event or an array; an Idempotency-Key header makes retries safe;
                                    the first event may have "if_last_position"
  POST /v1/hold/place?shard=S&key=K also /v1/hold/release; both take name and reason
  GET  /v1/subscribe?shard=S&from=N verified entries, one a line, without end;
                                    resume with after=POSITION:CHAIN_HASH in place of from
  GET  /v1/read?shard=S             also from, after, to and min_position
  GET  /v1/get?shard=S&key=K        also /v1/history, and /v1/holdings with party; all take min_position

With own=true, subscribe, read and history give only the key's own entries, and need only read-own.`,
		Example: `  chainlog proxy --listen 127.0.0.1:7600
  curl -H "Authorization: Bearer $(cat .chainlog-proxy/token)" 'http://127.0.0.1:7600/v1/get?shard=nl/rtm&key=CSQU3054383'`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return app.runProxy(command.Context(), listenAddress, stateDirectory)
		},
	}
	command.Flags().StringVar(&listenAddress, "listen", "", "loopback `ADDRESS` on which to serve; port 0 selects a free one")
	command.Flags().StringVar(&stateDirectory, "state-directory", ".chainlog-proxy", "`DIRECTORY` for the token and the idempotency keys")
	requireFlags(command, "listen")
	return command
}

// proxyHandler answers the requests of the proxy command.
type proxyHandler struct {
	app        *application
	appender   *proxy.Appender
	cursors    *proxy.CursorStore
	viewClient *viewservice.Client
}

func (app *application) runProxy(ctx context.Context, listenAddress, stateDirectory string) error {
	if _, err := app.loadSigner(); err != nil {
		return err
	}
	logClient, err := app.openClient()
	if err != nil {
		return err
	}
	server, err := proxy.Listen(listenAddress, stateDirectory)
	if err != nil {
		return asUsageError(err)
	}
	defer server.Close()
	app.startLogQueue()
	appender, err := proxy.OpenAppender(logClient, stateDirectory, ingest.OutboxRetention)
	if err != nil {
		return err
	}
	defer appender.Close()
	cursors := proxy.NewCursorStore(logClient, stateDirectory)
	if err := cursors.CreateReserve(); err != nil {
		app.printNotice("the first read of a shard may fail while the disk is full: %v", err)
	}
	app.printNotice("serving %s; the token is in %s", server.URL, stateDirectory)
	if err := app.printReady(); err != nil {
		return err
	}
	return server.Serve(ctx, &proxyHandler{app: app, appender: appender, cursors: cursors, viewClient: app.newViewClient()})
}

// holdCommands answer a POST with their JSON output, as the command of a readRoute does.
var holdCommands = map[string]func(*application) *cobra.Command{"/v1/hold/place": newHoldPlaceCommand, "/v1/hold/release": newHoldReleaseCommand}

func (h *proxyHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	route, isRead := readRoutes[request.URL.Path]
	switch {
	case request.Method == http.MethodGet && isRead:
		h.serveRead(writer, request, route)
	case request.Method == http.MethodPost && request.URL.Path == "/v1/append":
		h.serveAppend(writer, request)
	case request.Method == http.MethodPost && holdCommands[request.URL.Path] != nil:
		h.serveHoldCommand(writer, request)
	default:
		err := entry.Errorf(entry.CodeNotFound, "there is no %s %.80q; see 'chainlog proxy --help'", request.Method, request.URL.Path)
		proxy.WriteJSON(writer, err.Code, err)
	}
}

// serveHoldCommand refuses a body. If it ignored a name there, the command would place or release the hold without a name.
func (h *proxyHandler) serveHoldCommand(writer http.ResponseWriter, request *http.Request) {
	const maxBlankBodyBytes = 64
	if body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxBlankBodyBytes)); err != nil || len(bytes.TrimSpace(body)) > 0 {
		refusal := entry.Errorf(entry.CodeInvalidArgument, "POST %s takes no body; give shard, key, name and reason in the query", request.URL.Path)
		proxy.WriteJSON(writer, refusal.Code, refusal)
		return
	}
	h.serveRead(writer, request, readRoute{newCommand: holdCommands[request.URL.Path], arguments: []string{"shard", "key"}, flags: []string{"name", "reason"}})
}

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
	query, err := parseProxyQuery(request, []string{"shard"}, nil)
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
	content.Events, content.IfLastPosition, err = jsonlines.ParseEvents(body)
	return shard, content, err
}
