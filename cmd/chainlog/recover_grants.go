package main

import (
	"context"
	"fmt"
	"reflect"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
)

// reviewedGrant is an element of grants_to_review in `recover --json`.
type reviewedGrant struct {
	Position  uint64          `json:"position"`
	Subject   string          `json:"subject"`
	PublicKey entry.PublicKey `json:"public_key,omitzero"`
	Roots     entry.Roots     `json:"roots,omitzero"`
	Allow     []string        `json:"allow"`
}

// reviewGrants names, on standard error, the grants of review.
func (app *application) reviewGrants(shard entry.ShardName, review operator.GrantReview) []reviewedGrant {
	if len(review.Grants) == 0 {
		return []reviewedGrant{}
	}
	grants, text := formatGrantReview(review)
	app.printNotice("%s may have lost the revocations, rotations and erasures after position %d. Review these grants, which are valid there, and repeat what is missing:%s",
		shard, review.Position, text)
	if !shard.IsRegistry() {
		app.printNotice("%s may also have lost the legal holds after position %d. Compare 'chainlog legal-hold list %s' with your records before you erase anything.", shard, review.Position, shard.GetCountry())
	}
	return grants
}

// reviewResumedGrants returns the grants with which shard has resumed on nodeName, and names them unless they equal
// earlierGrants. They can differ if the recovery has discarded applied records or adopted salvaged ones.
func (app *application) reviewResumedGrants(ctx context.Context, countryOperator *operator.Operator, shard entry.ShardName, nodeName string, plan *operator.RecoveryPlan, earlierGrants []reviewedGrant) []reviewedGrant {
	var resumedPosition uint64
	if plan != nil {
		resumedPosition = plan.Position
	}
	review, err := countryOperator.ReviewResumedGrants(ctx, shard, nodeName, resumedPosition)
	if err != nil {
		app.printNotice("%[1]s has resumed, but its grants to review may be incomplete; run 'chainlog grants %[1]s': %[2]v", shard, err)
		return earlierGrants
	}
	grants, text := formatGrantReview(review)
	if reflect.DeepEqual(grants, earlierGrants) {
		return earlierGrants
	}
	app.printNotice("%s has resumed with these grants, which are valid at position %d and replace any earlier list. Review them, and repeat lost revocations, rotations and erasures:%s",
		shard, review.Position, text)
	return grants
}

func formatGrantReview(review operator.GrantReview) (grants []reviewedGrant, _ string) {
	var text strings.Builder
	for _, grant := range review.Grants {
		grants = append(grants, reviewedGrant{grant.Position, grant.Subject, grant.PublicKey, grant.Roots, grant.Permissions.ListNames()})
		if grant.Position == entry.RootGrant {
			fmt.Fprintf(&text, "\n  %s", describeRoots(grant.Roots))
		} else {
			fmt.Fprintf(&text, "\n  %d: %s", grant.Position, describeGrant(&grant.Grant))
		}
	}
	return grants, text.String()
}
