// Package audit tests proofs, audits and witnesses on real processes.
package audit
