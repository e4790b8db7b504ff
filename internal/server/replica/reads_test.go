package replica

import "testing"

func TestReadRequestsOverlapUpToALimitAndAnswerOnlyEarlierReads(t *testing.T) {
	g := newInstantGroup(t)
	leader, follower := g.replicas[1], g.replicas[2]
	var requests []Message
	for index := range 2 * maxPipelinedRequests {
		g.now += readPipelineInterval
		follower.RequestRead(index)
		requests = append(requests, follower.TakeEffects().Messages...)
	}
	if len(requests) != maxPipelinedRequests {
		t.Fatalf("the follower sent %d unanswered requests, expected %d", len(requests), maxPipelinedRequests)
	}
	// Node 3 completes the leader's majority for the first request.
	g.deliverMessages(2, requests[:1])
	g.deliverMessages(1, leader.TakeEffects().Messages)
	g.deliverMessages(3, g.replicas[3].TakeEffects().Messages)
	g.deliverMessages(1, leader.TakeEffects().Messages)
	if reads := follower.TakeEffects().Reads; len(reads) != 1 || reads[0].Tag != 0 || reads[0].Err != nil {
		t.Errorf("the first request answered the reads %+v, expected only the first", reads)
	}
}
