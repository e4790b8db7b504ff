// Package conditions tests conditional appends on real processes.
package conditions
