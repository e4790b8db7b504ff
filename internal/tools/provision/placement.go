package provision

import (
	"cmp"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// Placer chooses nodes for replicas. It prefers distinct failure domains, then the nodes with the
// fewest replicas, and never chooses a draining node.
type Placer struct {
	// Nodes are the nodes of one country.
	Nodes []entry.Node
	// ReplicaCounts holds the number of replicas on each node, by node number. Place updates it.
	ReplicaCounts map[uint16]int
}

// Place extends members to replicaCount nodes that satisfy CheckPlacement.
func (p *Placer) Place(members []entry.Node, replicaCount int) ([]entry.Node, error) {
	if replicaCount < 1 || replicaCount > entry.MaxReplicas {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "replica count is %d; expected 1 to %d", replicaCount, entry.MaxReplicas)
	}
	placed := slices.Clone(members)
	for len(placed) < replicaCount {
		candidates := slices.DeleteFunc(slices.Clone(p.Nodes), func(node entry.Node) bool {
			return node.Draining || slices.ContainsFunc(placed, func(member entry.Node) bool { return member.Number == node.Number }) ||
				countInDomain(placed, node.FailureDomain) >= getDomainLimit(replicaCount)
		})
		if len(candidates) == 0 {
			return nil, entry.Errorf(entry.CodeUnsafeChange,
				"only %d of %d replicas have a node, with at most %d in one failure domain; add a node in another failure domain",
				len(placed), replicaCount, getDomainLimit(replicaCount))
		}
		placed = append(placed, slices.MinFunc(candidates, func(a, b entry.Node) int {
			return cmp.Or(
				cmp.Compare(countInDomain(placed, a.FailureDomain), countInDomain(placed, b.FailureDomain)),
				cmp.Compare(p.ReplicaCounts[a.Number], p.ReplicaCounts[b.Number]),
				cmp.Compare(a.Number, b.Number))
		}))
	}
	for _, node := range placed[len(members):] {
		p.ReplicaCounts[node.Number]++
	}
	return placed, nil
}

// CheckPlacement refuses a replica set that loses its majority with one failure domain. A set of
// one or two replicas survives no failure at all, and needs only distinct domains.
func CheckPlacement(members []entry.Node) error {
	limit := getDomainLimit(len(members))
	for _, member := range members {
		if count := countInDomain(members, member.FailureDomain); count > limit {
			return entry.Errorf(entry.CodeUnsafeChange,
				"failure domain %s would hold %d of %d replicas, and the limit is %d; choose a node in another failure domain",
				member.FailureDomain, count, len(members), limit)
		}
	}
	return nil
}

func getDomainLimit(replicaCount int) int { return max(1, (replicaCount-1)/2) }

// countInDomain ignores case and surrounding white space, which registries of every release may hold.
func countInDomain(nodes []entry.Node, failureDomain string) int {
	count := 0
	for _, node := range nodes {
		if strings.EqualFold(strings.TrimSpace(node.FailureDomain), strings.TrimSpace(failureDomain)) {
			count++
		}
	}
	return count
}

// ListNodeNumbers returns the numbers of nodes, in their order.
func ListNodeNumbers(nodes []entry.Node) []uint16 {
	numbers := make([]uint16, len(nodes))
	for index, node := range nodes {
		numbers[index] = node.Number
	}
	return numbers
}
