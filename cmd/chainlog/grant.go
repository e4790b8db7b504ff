package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	day = 24 * time.Hour
	// maxDayCount keeps a number of days within a time.Duration.
	maxDayCount = 100 * 365
)

// grantSpec is one grant as a user writes it: in flags, or as a line of --from-file.
type grantSpec struct {
	PublicKey string    `json:"public_key"`
	Subject   string    `json:"subject"`
	Allow     commaList `json:"allow"`
	Types     commaList `json:"types"`
	Expires   string    `json:"expires"`
	Depth     int       `json:"depth"` // negative selects the default
}

// commaList decodes from a JSON array of strings, or from one string with commas.
type commaList []string

// UnmarshalJSON implements json.Unmarshaler. As for the other members, null keeps the flag's value.
func (list *commaList) UnmarshalJSON(data []byte) error {
	if string(data) == "null" {
		return nil
	}
	var text string
	if *list = nil; !bytes.HasPrefix(data, []byte(`"`)) || json.Unmarshal(data, &text) != nil {
		return json.Unmarshal(data, (*[]string)(list))
	}
	*list = strings.Split(text, ",")
	return nil
}

func newGrantCommand(app *application) *cobra.Command {
	var spec grantSpec
	var inputPath, preparePath string
	var shouldReinstate bool
	command := &cobra.Command{
		Use:   "grant SHARD --public-key KEY --subject NAME --allow PERMISSION,...",
		Short: "Delegate authority to a key",
		Long: `Grants a key part of the signing key's authority, and prints a receipt for each shard. Its position
identifies the grant. Without --expires or --types, the grant has the issuer's. If the key already
holds the same grant from the signing key, its receipt is printed, so a command that failed in some
shards can be run again. For a duration, a grant that expires up to 1% of it earlier is the same.

--from-file reads JSON lines with public_key, subject, allow, types, expires and depth. The flags
give the values that a line omits.`,
		Example: `  chainlog grant 'nl/*' --public-key $KEY --subject "Maas Brokers" --allow append,read-own,grant --expires 365d
  chainlog grant nl/rtm --from-file scanners.jsonl --allow append --types gate_,loaded --key-file broker.key
  chainlog grant 'nl/*' --public-key $KEY --subject inspector --allow append,read,hold
  chainlog grant nl/_registry --public-key $KEY --subject operator --allow configure --prepare grant.json`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			grants, err := app.readGrants(spec, inputPath)
			if err != nil {
				return err
			}
			shards, err := app.resolveShards(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			if err := checkGrantLevels(command.Context(), app.logClient, shards, grants); err != nil {
				return err
			}
			change := newGrantChange(shards, grants, preparePath)
			change.scope.Pattern = arguments[0]
			if preparePath == "" { // submit checks a proposal's scope.
				change.checkResult = func(ctx context.Context) error { return app.checkNoShardWasCreated(ctx, arguments[0], shards) }
			}
			if shouldReinstate {
				err = app.reinstateAndGrant(command.Context(), change, grants)
			} else {
				err = app.runShardChange(command.Context(), change)
			}
			if err == nil && !app.isJSON && preparePath == "" && inputPath == "" && !grants[0].Permissions.IsReadOnly() {
				app.printNotice("The holder pins this grant with: chainlog accept '%s' --issuer %s --subject '%s'",
					arguments[0], app.logClient.GetSigner().GetPublicKey(), strings.ReplaceAll(grants[0].Subject, "'", `'\''`))
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&spec.PublicKey, "public-key", "", "the holder's public `KEY`, in hex")
	flags.StringVar(&spec.Subject, "subject", "", "the holder's `NAME`, which views and auditors see")
	flags.StringSliceVar((*[]string)(&spec.Allow), "allow", nil, "`PERMISSIONS`: "+entry.KnownPermissions.String())
	flags.StringSliceVar((*[]string)(&spec.Types), "types", nil, "allow appending only event types with these `PREFIXES`; read applies to every type")
	flags.StringVar(&spec.Expires, "expires", "", "expiry `TIME`: a duration such as 30d or 12h, a date, or an RFC 3339 time")
	flags.IntVar(&spec.Depth, "depth", -1, "number `N` of further delegation levels (default 1 with the grant permission, else 0)")
	flags.Lookup("depth").DefValue = "0" // Help omits a zero default.
	flags.StringVar(&inputPath, "from-file", "", "issue a grant for each line of `FILE`")
	flags.BoolVar(&shouldReinstate, "reinstate", false, "grant the key, or every key of the file, although it was revoked")
	addPrepareFlag(command, &preparePath)
	return command
}

// checkGrantLevels refuses at once the permissions that the nodes would defer until the timeout.
func checkGrantLevels(ctx context.Context, logClient *client.Client, shards []entry.ShardName, grants []client.GrantRequest) error {
	for index := range grants {
		level := (&entry.Entry{Kind: entry.KindGrant, NewGrant: &grants[index].Grant}).GetFeatureLevel()
		if level > entry.FeatureLevelInitial && len(shards) > 0 {
			return requireFeatureLevel(ctx, logClient, shards[0].GetCountry(), level, "a grant of "+grants[index].Permissions.String())
		}
	}
	return nil
}

// requireFeatureLevel needs a majority of the registry only to refuse.
func requireFeatureLevel(ctx context.Context, logClient *client.Client, country string, level entry.FeatureLevel, operation string) error {
	state, err := logClient.GetCachedRegistry(ctx, country)
	if err == nil && state.GetFeatureLevel() < level {
		state, err = logClient.GetRegistry(ctx, country)
	}
	if err != nil {
		return err
	}
	return state.RequireFeatureLevel(level, operation)
}

// reinstateAndGrant lifts the revocations of the keys of grants, and runs change, which issues them.
func (app *application) reinstateAndGrant(ctx context.Context, change shardChange, grants []client.GrantRequest) error {
	if change.preparePath == "" {
		keys := make([]entry.PublicKey, len(grants))
		for index := range grants {
			keys[index] = grants[index].PublicKey
		}
		err := app.logClient.Reinstate(ctx, entry.ShardName(change.scope.Pattern), keys...)
		if entry.GetCode(err) == entry.CodeUnsafeChange { // The grant's key_revoked would hide this cause.
			return err
		}
		return cmp.Or(app.runShardChange(ctx, change), err)
	}
	planGrants := change.planEntries
	change.planEntries = func(ctx context.Context, logClient *client.Client, shard entry.ShardName) (entries []entry.Entry, _ error) {
		for _, grant := range grants {
			planned, err := logClient.PlanRootReinstatement(ctx, shard, grant.PublicKey)
			if err != nil {
				return nil, err
			}
			entries = append(entries, planned...)
		}
		planned, err := planGrants(ctx, logClient, shard)
		return append(entries, planned...), err
	}
	return app.runShardChange(ctx, change)
}

// readGrants returns the grant that defaults describes, or one for each line of the file at path.
func (app *application) readGrants(defaults grantSpec, path string) ([]client.GrantRequest, error) {
	now := time.Now()
	if path == "" {
		grant, err := defaults.parse(now)
		return []client.GrantRequest{grant}, asUsageError(err)
	}
	var grants []client.GrantRequest
	err := app.forEachLine(path, func(line []byte) error {
		line = bytes.Trim(line, " \t\r")
		spec := defaults
		decoder := json.NewDecoder(bytes.NewReader(line))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&spec); err != nil {
			return err
		}
		if decoder.InputOffset() != int64(len(line)) {
			return errors.New("text follows the JSON object; write one grant a line")
		}
		if len(spec.Types) == 0 && len(defaults.Types) > 0 {
			return errors.New("types is empty, which would allow every type despite --types; omit it, or list prefixes")
		}
		if spec.Expires == "" && defaults.Expires != "" {
			return errors.New("expires is empty, which would discard --expires; omit it, or give a time")
		}
		if spec.Depth < 0 && defaults.Depth >= 0 {
			return errors.New("depth is negative, which would discard --depth; omit it, or give a number from 0")
		}
		grant, err := spec.parse(now)
		grants = append(grants, grant)
		return err
	})
	return grants, err
}

func (spec grantSpec) parse(now time.Time) (grant client.GrantRequest, err error) {
	if spec.PublicKey == "" || spec.Subject == "" || len(spec.Allow) == 0 {
		return grant, newUsageError("a grant needs --public-key, --subject and --allow")
	}
	if grant.PublicKey, err = entry.ParsePublicKey(spec.PublicKey); err != nil {
		return grant, err
	}
	if grant.Permissions, err = entry.ParsePermissions(strings.Join(spec.Allow, ",")); err != nil {
		return grant, err
	}
	if grant.Permissions.Contains(entry.PermissionHold) && !grant.Permissions.Contains(entry.PermissionAppend) {
		return grant, newUsageError("holds are events, so the permission hold needs append too; use --allow append,%s", grant.Permissions)
	}
	if grant.ExpiresAt, grant.ExpiryTolerance, err = parseExpiry(spec.Expires, now); err != nil {
		return grant, err
	}
	switch {
	case spec.Depth > entry.MaxDepth || spec.Depth < -1:
		return grant, newUsageError("depth is %d; expected 0 to %d", spec.Depth, entry.MaxDepth)
	case spec.Depth >= 0:
		grant.Depth = uint8(spec.Depth)
	case grant.Permissions.Contains(entry.PermissionGrant):
		grant.Depth = 1
	}
	grant.Subject = spec.Subject
	for _, prefix := range spec.Types {
		grant.TypePrefixes = append(grant.TypePrefixes, strings.TrimSpace(prefix))
	}
	if err := grant.CheckTypePrefixes(); err != nil {
		return grant, err
	}
	return grant, (&entry.Entry{Kind: entry.KindGrant, NewGrant: &grant.Grant}).ValidateFields()
}

// parseExpiry returns Unix microseconds, or 0 for an empty text. A date means its start in UTC.
// Only a duration has a tolerance, because a repeated command adds it to a later time.
func parseExpiry(text string, now time.Time) (_ int64, tolerance time.Duration, _ error) {
	const toleranceDivisor = 100
	if text == "" {
		return 0, 0, nil
	}
	var expiry time.Time
	if dayCount, err := strconv.Atoi(strings.TrimSuffix(text, "d")); err == nil && strings.HasSuffix(text, "d") && dayCount >= 0 && dayCount <= maxDayCount {
		duration := time.Duration(dayCount) * day
		expiry, tolerance = now.Add(duration), duration/toleranceDivisor
	} else if duration, err := time.ParseDuration(text); err == nil {
		expiry, tolerance = now.Add(duration), duration/toleranceDivisor
	} else if expiry, err = time.Parse(time.RFC3339, text); err != nil {
		if expiry, err = time.Parse(time.DateOnly, text); err != nil {
			return 0, 0, newUsageError("expiry %q is not a duration such as 30d or 12h, a date such as 2031-01-31, or an RFC 3339 time", text)
		}
	}
	if !expiry.After(now) {
		return 0, 0, newUsageError("expiry %q is not in the future", text)
	}
	return expiry.UnixMicro(), tolerance, nil
}

// newGrantChange returns the change that issues grants in each shard, unless their keys hold them.
func newGrantChange(shards []entry.ShardName, grants []client.GrantRequest, preparePath string) shardChange {
	return shardChange{
		shards: shards, preparePath: preparePath,
		planEntries: func(ctx context.Context, logClient *client.Client, shard entry.ShardName) (entries []entry.Entry, err error) {
			var issuers []client.HeldGrant
			if preparePath == "" {
				issuers, err = logClient.ListAcceptedGrants(ctx, shard, logClient.GetSigner().GetPublicKey())
			}
			for _, grant := range grants {
				entries = append(entries, entry.Entry{Kind: entry.KindGrant, NewGrant: new(inheritLimits(grant.Grant, issuers))})
			}
			return entries, err
		},
		appendEntries: func(ctx context.Context, logClient *client.Client, shard entry.ShardName, entries []entry.Entry) []client.Result {
			narrowed := slices.Clone(grants)
			for index := range entries {
				narrowed[index].Grant = *entries[index].NewGrant
			}
			return logClient.IssueGrants(ctx, shard, narrowed...)
		},
	}
}

// inheritLimits gives grant, where it has none, the expiry and types of the first issuer that can issue it.
func inheritLimits(grant entry.Grant, issuers []client.HeldGrant) entry.Grant {
	for _, issuer := range issuers {
		narrowed := grant
		narrowed.ExpiresAt = cmp.Or(grant.ExpiresAt, issuer.ExpiresAt)
		if len(grant.TypePrefixes) == 0 && grant.Permissions.Contains(entry.PermissionAppend) {
			narrowed.TypePrefixes = issuer.TypePrefixes
		}
		if issuer.CanDelegate() && narrowed.Depth < issuer.Depth && narrowed.CheckWithin(&issuer.Grant) == nil {
			return narrowed
		}
	}
	return grant
}
