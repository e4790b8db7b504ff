package main

import (
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
)

func TestGrantDescriptionNamesThePermissionsThatTypesDoNotLimit(t *testing.T) {
	for permissions, expected := range map[entry.Permissions]string{
		entry.PermissionGrant: `appends only types ["gate_"], no expiry`,
		entry.PermissionRead:  `appends only types ["gate_"], read applies to every type`,
		entry.PermissionErase: `appends only types ["gate_"], erase applies to every type`,
	} {
		grant := entry.Grant{Permissions: entry.PermissionAppend | permissions, TypePrefixes: []string{"gate_"}}
		if description := describeGrant(&grant); !strings.Contains(description, expected) {
			t.Errorf("the description is %q, expected it to contain %q", description, expected)
		}
	}
}
