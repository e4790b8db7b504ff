package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/staleness"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// grantLine is a line of `grants --json`.
type grantLine struct {
	Shard    entry.ShardName `json:"shard"`
	Position uint64          `json:"position"`
	// Parent is null for the root keys.
	Parent    *uint64         `json:"parent"`
	Subject   string          `json:"subject"`
	Party     string          `json:"party,omitempty"`
	PublicKey entry.PublicKey `json:"public_key,omitzero"`
	Roots     entry.Roots     `json:"roots,omitzero"`
	Allow     []string        `json:"allow"`
	Types     []string        `json:"types,omitempty"`
	Expires   string          `json:"expires,omitempty"`
	Depth     uint8           `json:"depth"`
	// TypesApplyTo is "append" if there are Types.
	TypesApplyTo string `json:"types_apply_to,omitempty"`
	// State is "live", "revoked" or "expired".
	State     string `json:"state"`
	RevokedAt uint64 `json:"revoked_at,omitempty"`
}

func newGrantsCommand(app *application) *cobra.Command {
	var minPosition uint64
	command := &cobra.Command{
		Use:   "grants SHARD",
		Short: "Print the delegation tree",
		Long: `Prints a shard's grants, each below its issuer. A revoked or expired grant is listed until the next
checkpoint; 'chainlog read' shows the whole history. 'nl/*' includes the registry.`,
		Example: "  chainlog grants nl/rtm",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx := command.Context()
			shards, err := app.resolveShards(ctx, arguments[0])
			if err != nil {
				return err
			}
			if country, isWildcard := parseWildcard(arguments[0]); isWildcard {
				shards = append(shards, entry.GetRegistryName(country))
			}
			for _, shard := range shards {
				if shard.IsRegistry() && len(shards) > 1 {
					minPosition = 0 // It is a position in the data shards, which precede the registry.
				}
				// This warns, or refuses, if the shard has no majority.
				if _, err := app.getCurrentHead(ctx, shard, minPosition); err != nil {
					return err
				}
				state, err := app.logClient.GetVerifier(ctx, shard)
				if err != nil {
					return err
				}
				app.printText("%s at position %d", shard, state.GetPosition())
				app.printGrantTree(state, app.findExpiryTime(ctx, state))
			}
			return nil
		},
	}
	addMinPositionFlag(command, &minPosition)
	return command
}

// findExpiryTime returns the time of a majority of the shard's replicas, or else that of its last entry.
func (app *application) findExpiryTime(ctx context.Context, state *verifier.Verifier) int64 {
	if !slices.ContainsFunc(state.ListGrants(), func(grant verifier.Grant) bool { return grant.ExpiresAt > state.GetTimestamp() }) {
		return state.GetTimestamp()
	}
	return max(state.GetTimestamp(), staleness.FetchTime(ctx, app.logClient, state.GetShardName()))
}

func (app *application) printGrantTree(state *verifier.Verifier, now int64) {
	grants := state.ListGrants()
	children := make(map[uint64][]*verifier.Grant)
	for index := 1; index < len(grants); index++ {
		children[grants[index].Parent] = append(children[grants[index].Parent], &grants[index])
	}
	var printSubtree func(grant *verifier.Grant, level int)
	printSubtree = func(grant *verifier.Grant, level int) {
		line := grantLine{
			Shard: state.GetShardName(), Position: grant.Position, Subject: grant.Subject, Party: grant.Party, PublicKey: grant.PublicKey, Roots: grant.Roots,
			Allow: grant.Permissions.ListNames(), Depth: grant.Depth, State: "live", RevokedAt: grant.RevokedAt,
		}
		text := describeRoots(grant.Roots)
		if grant.Position != entry.RootGrant {
			line.Parent, text = &grant.Parent, fmt.Sprintf("%d: %s", grant.Position, describeGrant(&grant.Grant))
		}
		if grant.Permissions.Contains(entry.PermissionAppend) && len(grant.TypePrefixes) > 0 {
			line.Types, line.TypesApplyTo = grant.TypePrefixes, entry.PermissionAppend.String()
		}
		if grant.ExpiresAt != 0 {
			line.Expires = entry.FormatTimestamp(grant.ExpiresAt)
		}
		if grant.RevokedAt != 0 {
			line.State, text = "revoked", fmt.Sprintf("%s [revoked at position %d]", text, grant.RevokedAt)
		} else if grant.IsExpired(now) {
			line.State, text = "expired", text+" [expired]"
		}
		app.printResult(line, "%s%s", strings.Repeat("  ", level), text)
		for _, child := range children[grant.Position] {
			printSubtree(child, level+1)
		}
	}
	printSubtree(&grants[0], 0)
}
