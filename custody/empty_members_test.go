package custody

import "testing"

func TestDeclarationWithAFurtherEmptyMemberWithdrawsItsEvent(t *testing.T) {
	for name, test := range map[string]struct {
		members        [2]string
		expectedHolder string
	}{
		"null":          {[2]string{``, `,"disposition":null`}, "seller"},
		"list":          {[2]string{``, `,"bizTransactionList":[ ]`}, "seller"},
		"event ID":      {[2]string{``, `,"eventID":null`}, "seller"},
		"null and list": {[2]string{`,"sourceList":null`, `,"sourceList":[]`}, "seller"},
		"nested":        {[2]string{`,"readPoint":{"id":"urn:gate"}`, `,"readPoint":{"ext:lane":null,"id":"urn:gate","ext:tags":[]}`}, "seller"},
		"false":         {[2]string{``, `,"ext:sealed":false`}, "buyer"},
		"string":        {[2]string{``, `,"ext:note":""`}, "buyer"},
		"element":       {[2]string{`,"ext:values":[1]`, `,"ext:values":[1,null]`}, "buyer"},
	} {
		t.Run(name, func(t *testing.T) {
			for eventIndex, eventMembers := range test.members {
				c, receipt := newTester(t), func(party string) string { return formatReceipt(`"epcList":["a","b"]`, party) }
				c.appendEPCISAt(1, receipt("seller"))
				c.appendEPCISAt(2, receipt("buyer")+eventMembers)
				c.appendEPCISAt(2, receipt("buyer")+test.members[1-eventIndex]+errorDeclaration)
				c.requireHolder("a", test.expectedHolder)
				c.requireHolder("b", test.expectedHolder)
			}
		})
	}
}
