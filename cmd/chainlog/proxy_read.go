package main

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/proxy"
)

// readRoute answers a request with the JSON output of a command.
type readRoute struct {
	newCommand func(*application) *cobra.Command
	// arguments and flags name the query parameters that the command gets.
	arguments, flags []string
	isSubscription   bool
}

var readRoutes = map[string]readRoute{
	"/v1/get":       {newGetCommand, []string{"shard", "key"}, []string{"min_position"}, false},
	"/v1/history":   {newHistoryCommand, []string{"shard", "key"}, []string{"min_position", "since", "until", "own"}, false},
	"/v1/holdings":  {newHoldingsCommand, []string{"shard", "party"}, []string{"min_position", "limit", "after", "after_base64"}, false},
	"/v1/read":      {newReadCommand, []string{"shard"}, []string{"min_position", "from", "after", "to", "since", "until", "types", "own"}, false},
	"/v1/subscribe": {newReadCommand, []string{"shard"}, []string{"from", "after", "since", "types", "own"}, true},
	"/v1/prove":     {newProxyProveCommand, []string{"shard"}, []string{"position", "key", "omit_content", "port_only"}, false},

	"/v1/legal-hold/list": {newLegalHoldListCommand, []string{"country"}, []string{"case"}, false},
}

// parseProxyQuery refuses unknown parameters, since a misspelled min_position would allow a stale answer.
func parseProxyQuery(request *http.Request, required, optional []string) (url.Values, error) {
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, newUsageError("the query does not parse: %v", err)
	}
	known := slices.Concat(required, optional)
	for name, values := range query {
		if len(values) > 1 || !slices.Contains(known, name) {
			return nil, newUsageError("parameter %.40q is unknown or repeated; the parameters are %s", name, strings.Join(known, ", "))
		}
	}
	for _, name := range required {
		if !query.Has(name) {
			return nil, newUsageError("parameter %s is required", name)
		}
	}
	return query, nil
}

func (h *proxyHandler) serveRead(writer http.ResponseWriter, request *http.Request, route readRoute) {
	body := &responseStream{writer: writer}
	app := &application{
		configFlag: h.app.configFlag, timeout: h.app.timeout, isJSON: true, logClient: h.app.logClient, sharedViewClient: h.viewClient,
		stdout: bufio.NewWriter(body), stderr: noticeWriter(writer.Header()), proxyCursors: h.cursors,
	}
	err := route.runCommand(app, request, body)
	if err == nil && route.isSubscription {
		err = entry.Errorf(entry.CodeUnavailable, "the proxy is stopping; subscribe again after the last entry")
	}
	if err == nil {
		_ = app.flushOutput() // It fails only if the caller has left.
		return
	}
	described := describeError(err)
	if !body.hasStarted {
		proxy.WriteJSON(writer, described.Code, described)
		return
	}
	// The status has been sent, so only a broken transfer shows that the answer is incomplete.
	app.printError(err)
	panic(http.ErrAbortHandler)
}

func (r readRoute) runCommand(app *application, request *http.Request, body *responseStream) error {
	query, err := parseProxyQuery(request, r.arguments, r.flags)
	if err != nil {
		return err
	}
	command := r.newCommand(app)
	command.SetContext(request.Context())
	command.Flags().VisitAll(requireDecimalValue)
	var arguments []string
	for _, name := range r.arguments {
		arguments = append(arguments, query.Get(name))
		query.Del(name)
	}
	if r.isSubscription {
		query.Set("follow", "true")
	}
	for name := range query {
		flag := command.Flags().Lookup(strings.ReplaceAll(name, "_", "-"))
		if err := command.Flags().Set(flag.Name, query.Get(name)); err != nil && strings.Contains(flag.Value.Type(), "int") {
			return newUsageError("parameter %s is %.40q; expected a decimal number", name, query.Get(name))
		} else if err != nil {
			return newUsageError("parameter %s is %.40q: %v", name, query.Get(name), errors.Unwrap(err))
		}
	}
	if r.isSubscription {
		app.acceptSubscription = func(shard entry.ShardName, isPermitted bool) error {
			return app.sendSubscriptionStatus(request.Context(), shard, isPermitted, body)
		}
	}
	return command.RunE(command, arguments)
}

// sendSubscriptionStatus does not wait for the first entry, which may be hours away.
func (app *application) sendSubscriptionStatus(ctx context.Context, shard entry.ShardName, isPermitted bool, body *responseStream) error {
	if !isPermitted && !shard.IsRegistry() {
		if err := app.logClient.CheckReadPermission(ctx, shard); entry.GetCode(err) == entry.CodePermissionDenied {
			return err
		}
	}
	_, err := body.Write(nil)
	return err
}

// responseStream sends each write at once, within a deadline.
type responseStream struct {
	writer     http.ResponseWriter
	hasStarted bool
}

func (s *responseStream) Write(data []byte) (int, error) {
	s.hasStarted = true
	controller := http.NewResponseController(s.writer)
	if err := controller.SetWriteDeadline(time.Now().Add(proxy.TransferTimeout)); err != nil {
		return 0, err
	}
	if count, err := s.writer.Write(data); err != nil {
		return count, err
	}
	return len(data), controller.Flush()
}

// noticeWriter turns a command's standard error into response headers.
type noticeWriter http.Header

func (w noticeWriter) Write(line []byte) (int, error) {
	http.Header(w).Add("Chainlog-Notice", strings.TrimSpace(string(line)))
	return len(line), nil
}
