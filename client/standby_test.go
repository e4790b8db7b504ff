package client_test

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testutil"
)

// startLateSource returns a relay that advises a standby and has only the records up to the current
// position. The replicas redirect to standby, and seem to be as late.
func (f *fixture) startLateSource(standby *fakecluster.Node) (*fakecluster.Node, fakecluster.Behavior) {
	f.SetBehavior(fakecluster.Behavior{Redirect: describeRelay(standby), MaxPosition: f.Log.GetPosition()})
	late := fakecluster.Behavior{MaxPosition: f.Log.GetPosition(), PageSize: 7, AlterMessage: func(message proto.Message) {
		if status, ok := message.(*api.TailStatus); ok {
			status.AdvisesStandby = true
		}
	}}
	source := f.StartUnregisteredNode("source")
	source.SetBehavior(late)
	return source, late
}

func TestStandbyAndSourceDeliverEachRecordOnce(t *testing.T) {
	f := newFixture(t, 3)
	standby := f.StartUnregisteredNode("standby")
	source, behavior := f.startLateSource(standby)
	start := f.Log.GetPosition()
	appendEvents(f.scanner, 40)
	standby.SetBehavior(fakecluster.Behavior{MaxPosition: start + 17, PageSize: 5})
	consumer, alarms := f.newConsumer(client.ConsumerOptions{Relays: []string{source.Target.Address}})
	requireRecords(t, consumer, f.Log.Fork(start+17), 1)

	// The source repeats two pages and part of a third, and the standby then repeats the source.
	behavior.MaxPosition = start + 28
	source.SetBehavior(behavior)
	requireRecords(t, consumer, f.Log.Fork(start+28), start+18)
	standby.SetBehavior(fakecluster.Behavior{PageSize: 5})
	requireRecords(t, consumer, f.Log, start+29)
	requireEqual(t, "request of the standby", standby.ListTailRequests()[0].GetIsStandby(), true)
	consumer.Close()
	requireEqual(t, "alarms", len(alarms.alarms), 0)
}

func TestAlteredPageOfAStandbyIsBlamedOnIt(t *testing.T) {
	f := newFixture(t, 3)
	standby := f.StartUnregisteredNode("standby")
	standby.SetBehavior(alterPages(func(page *api.Page) {
		page.Records = bytes.Replace(page.Records, []byte("payload"), []byte("altered"), 1)
	}))
	source, _ := f.startLateSource(standby)
	appendEvents(f.scanner, 8)
	consumer, alarms := f.newConsumer(client.ConsumerOptions{Relays: []string{source.Target.Address}})
	testutil.WaitUntil(t, "an alarm is raised", func() bool { return alarms.contains(entry.CodeChainMismatch) })
	f.SetBehavior(fakecluster.Behavior{})
	requireRecords(t, consumer, f.Log, 1)
	consumer.Close()
	requireEqual(t, "source of the alarm", alarms.alarms[0].Source, standby.Target.Address)
}
