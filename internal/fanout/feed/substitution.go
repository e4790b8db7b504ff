package feed

// Substitution restores the spare stripes while a replica is down. Each replica has a spare tree, which carries the first stripe
// of the replica before it, or the second stripe of the one before that, while most members miss both stripes of that replica.
//
// Invariants:
//  1. Replicas agree on nothing. Each stripe has one substitute, and a stripe that is sent twice costs only bytes.
//  2. Members judge a stripe by its own replica's tree alone, so substitution ends with the outage, and not before the returning
//     replica has caught up. It needs no other failure detector, and covers a replica that is paused or cut off from the readers.
//  3. The spare tree has the members and epochs of the others, so a revocation applies to it in the same way.

import "github.com/ridgeway-exchange/chainlog/internal/fanout/code"

const (
	// treeCount includes the spare tree, which is the last.
	treeCount = code.StripesPerReplica + 1
	// noStripe is the stripe of an unused tree.
	noStripe = -1
)

func (s *memberSet) assignStripes(trees []*tree, own placement) {
	for index, assigned := range trees {
		stripe := max(own.firstStripe, 0) + index
		if index == code.StripesPerReplica {
			stripe = s.findSubstitutedStripe(own)
		}
		if stripe != assigned.stripe {
			assigned.stripe, s.needsReshape = stripe, true
		}
	}
}

// findSubstitutedStripe returns the stripe for the spare tree, or noStripe.
func (s *memberSet) findSubstitutedStripe(own placement) int {
	for offset := 0; own.maySubstitute && offset < code.StripesPerReplica && (offset+1)*code.StripesPerReplica < own.FragmentCount; offset++ {
		firstStripe := (own.firstStripe + own.FragmentCount - (offset+1)*code.StripesPerReplica) % own.FragmentCount
		mask, missingCount := uint64(1<<code.StripesPerReplica-1)<<firstStripe, 0
		for _, current := range s.members {
			if !current.isSilent && current.report.Load().GetMissingStripes()&mask == mask {
				missingCount++
			}
		}
		if 2*missingCount > len(s.members)-s.silentCount {
			return firstStripe + offset
		}
	}
	return noStripe
}
