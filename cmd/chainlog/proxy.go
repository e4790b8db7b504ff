package main

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/ingest"
	"github.com/ridgeway-exchange/chainlog/internal/tools/proxy"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
)

// proxyProbeTimeout bounds the answer of /readyz.
const proxyProbeTimeout = 3 * time.Second

func newProxyCommand(app *application) *cobra.Command {
	var listenAddress, metricsAddress, stateDirectory string
	command := &cobra.Command{
		Use:   "proxy --listen ADDRESS",
		Short: "Append, subscribe and read over plain HTTP, for a program on this machine",
		Long: `Signs and verifies for a program that sends plain JSON over HTTP. It writes the files "url" and "token"
to its state directory, and prints "ready". Each request needs "Authorization: Bearer TOKEN".

  POST /v1/append?shard=S           one event or an array; an Idempotency-Key header makes retries safe;
                                    the first event may have "if_last_position"; with format=epcis, one document
  GET  /v1/prove?shard=S&position=N a proof file; or with key=K, that of the key's history
  POST /v1/hold/place?shard=S&key=K also /v1/hold/release; both take name and reason, a release inherited_from
  POST /v1/legal-hold/place?country=C&case=N&key=K
                                    also /v1/legal-hold/release and GET /v1/legal-hold/list, without key
  GET  /v1/subscribe?shard=S&from=N verified entries, one a line, without end;
                                    resume with after=POSITION:CHAIN_HASH in place of from
  GET  /v1/read?shard=S             also from, after, to and min_position
  GET  /v1/get?shard=S&key=K        also /v1/history, and /v1/holdings with party; all take min_position

With own=true, subscribe, read and history give only the key's own entries, and need only read-own.`,
		Example: `  chainlog proxy --listen 127.0.0.1:7600
  curl -H "Authorization: Bearer $(cat .chainlog-proxy/token)" 'http://127.0.0.1:7600/v1/get?shard=nl/rtm&key=CSQU3054383'`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return app.runProxy(command.Context(), listenAddress, metricsAddress, stateDirectory)
		},
	}
	command.Flags().StringVar(&listenAddress, "listen", "", "loopback `ADDRESS` on which to serve; port 0 selects a free one")
	command.Flags().StringVar(&stateDirectory, "state-directory", ".chainlog-proxy", "`DIRECTORY` for the token and the idempotency keys")
	command.Flags().StringVar(&metricsAddress, "metrics-listen", "", "`ADDRESS` for /metrics, /livez and /readyz over plain HTTP")
	requireFlags(command, "listen")
	return command
}

// proxyHandler answers the requests of the proxy command.
type proxyHandler struct {
	app        *application
	appender   *proxy.Appender
	cursors    *proxy.CursorStore
	metrics    *proxy.Metrics
	viewClient *viewservice.Client
}

func (app *application) runProxy(ctx context.Context, listenAddress, metricsAddress, stateDirectory string) (result error) {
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
	metrics := proxy.NewMetrics(appender)
	stopMetrics, err := app.serveMetrics(ctx, metricsAddress, func() error { return checkProxyReadiness(ctx, logClient) }, metrics)
	if err != nil {
		return err
	}
	defer func() { stopMetrics(result) }()
	app.printNotice("serving %s; the token is in %s", server.URL, stateDirectory)
	if err := app.printReady(); err != nil {
		return err
	}
	return server.Serve(ctx, &proxyHandler{app: app, appender: appender, cursors: cursors, metrics: metrics, viewClient: app.newViewClient()})
}

// checkProxyReadiness fails unless a node of some configured country answers. One country's outage leaves the others' requests to serve.
func checkProxyReadiness(ctx context.Context, logClient *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, proxyProbeTimeout)
	defer cancel()
	countries := logClient.ListCountries()
	// Client.GetRegistry would return its cached copy.
	fetchHead := func(ctx context.Context, index int, send func(struct{}, error)) {
		_, _, err := logClient.GetHead(ctx, entry.GetRegistryName(countries[index]), 0)
		send(struct{}{}, err)
	}
	for answer := range retry.Hedge(ctx, len(countries), 1, fetchHead) {
		if answer.Err == nil {
			return nil
		}
	}
	return entry.Errorf(entry.CodeUnavailable, "no node of %v answered within %s", countries, proxyProbeTimeout)
}

// holdRoutes answer a POST.
var holdRoutes = map[string]readRoute{
	"/v1/hold/place":         {newHoldPlaceCommand, []string{"shard", "key"}, []string{"name", "reason"}, false},
	"/v1/hold/release":       {newHoldReleaseCommand, []string{"shard", "key"}, []string{"name", "reason", "inherited_from"}, false},
	"/v1/legal-hold/place":   {newLegalHoldPlaceCommand, []string{"country", "key"}, []string{"case", "named_only"}, false},
	"/v1/legal-hold/release": {newLegalHoldReleaseCommand, []string{"country"}, []string{"case"}, false},
}

func (h *proxyHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	path := request.URL.Path
	route, isRead := readRoutes[path]
	var serve http.HandlerFunc
	switch {
	case request.Method == http.MethodGet && isRead:
		serve = func(writer http.ResponseWriter, request *http.Request) { h.serveRead(writer, request, route) }
	case request.Method == http.MethodPost && path == "/v1/append":
		serve = h.serveAppend
	case request.Method == http.MethodPost && holdRoutes[path].newCommand != nil:
		serve = h.serveHoldCommand
	default:
		err := entry.Errorf(entry.CodeNotFound, "there is no %s %.80q; see 'chainlog proxy --help'", request.Method, path)
		proxy.WriteJSON(writer, err.Code, err)
		return
	}
	h.metrics.Instrument(path, serve).ServeHTTP(writer, request)
}

// serveHoldCommand refuses a body. If it ignored a name there, the command would place or release the hold without a name.
func (h *proxyHandler) serveHoldCommand(writer http.ResponseWriter, request *http.Request) {
	const maxBlankBodyBytes = 64
	if body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxBlankBodyBytes)); err != nil || len(bytes.TrimSpace(body)) > 0 {
		refusal := entry.Errorf(entry.CodeInvalidArgument, "POST %s takes no body; give its parameters in the query", request.URL.Path)
		proxy.WriteJSON(writer, refusal.Code, refusal)
		return
	}
	h.serveRead(writer, request, holdRoutes[request.URL.Path])
}
