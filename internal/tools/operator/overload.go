package operator

import (
	"cmp"
	"slices"
)

// Overload describes a shard whose writers offer more than it can save. It is no Problem, since the excess waits in the writers.
type Overload struct {
	// Nodes names the replicas at which appends wait.
	Nodes []string `json:"nodes"`
	// Grants lists their largest users, the fastest first.
	Grants []GrantLoad `json:"grants"`
}

// GrantLoad is the rate of one grant's events.
type GrantLoad struct {
	Grant           uint64 `json:"grant"`
	Subject         string `json:"subject"`
	EventsPerSecond uint64 `json:"events_per_second"`
}

// combineOverloads returns nil if no replica is overloaded.
func combineOverloads(replicas []ReplicaStatus) *Overload {
	overload := &Overload{Grants: []GrantLoad{}}
	for _, replica := range replicas {
		if replica.report.GetOverload() != nil {
			overload.Nodes = append(overload.Nodes, replica.Name)
		}
		for _, load := range replica.report.GetOverload().GetGrants() {
			if index := slices.IndexFunc(overload.Grants, func(known GrantLoad) bool { return known.Grant == load.Grant }); index >= 0 {
				overload.Grants[index].EventsPerSecond += load.EventsPerSecond
			} else {
				overload.Grants = append(overload.Grants, GrantLoad{load.Grant, load.Subject, load.EventsPerSecond})
			}
		}
	}
	if len(overload.Nodes) == 0 {
		return nil
	}
	slices.SortStableFunc(overload.Grants, func(a, b GrantLoad) int { return cmp.Compare(b.EventsPerSecond, a.EventsPerSecond) })
	return overload
}
