// Package authority tests the commands that issue, copy, rotate and revoke grants.
package authority
