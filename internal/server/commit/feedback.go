package commit

import (
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/admission"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// addCredit tells the writer of attempts how much it may send.
func (q *Queue) addCredit(response *api.AppendResponse, attempts []*attempt) {
	entryBytes := sumChargedBytes(attempts) / int64(len(attempts))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	credit := q.admission.ComputeCredit(&attempts[0].writer.Source, entryBytes)
	response.CreditEntries, response.CreditEntriesPerSecond = credit.EntryCount, credit.EntriesPerSecond
}

// BuildReport describes the shard's window and backlog.
func (q *Queue) BuildReport() admission.Report {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.admission.BuildReport(time.Now())
}

// DescribeOverload names the largest users of an overloaded replica, and returns nil for any other.
func (q *Queue) DescribeOverload() *api.Overload {
	report, overload := q.BuildReport(), &api.Overload{}
	if !report.IsOverloaded {
		return nil
	}
	q.shard.UseVerifier(func(state *verifier.Verifier) {
		for _, load := range report.Grants {
			grant, _ := state.GetGrant(load.Grant)
			overload.Grants = append(overload.Grants, &api.GrantLoad{Grant: load.Grant, Subject: grant.Subject, EventsPerSecond: load.EventsPerSecond})
		}
	})
	return overload
}
