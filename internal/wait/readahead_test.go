package wait

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/synctest"
)

func TestReadAheadYieldsEveryValueBeforeTheError(t *testing.T) {
	var values []int
	var lastErr error
	for value, err := range ReadAhead(t.Context(), func(_ context.Context, emit func(int) bool) error {
		for value := range 3 {
			emit(value + 1)
		}
		return io.ErrUnexpectedEOF
	}) {
		values, lastErr = append(values, value), err
	}
	if !slices.Equal(values, []int{1, 2, 3, 0}) || !errors.Is(lastErr, io.ErrUnexpectedEOF) {
		t.Fatalf("the values are %v, and the last error is %v", values, lastErr)
	}
}

func TestReadAheadIsBoundedAndEndsItsProducer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		producedCount, hasReturned := 0, false
		for _, err := range ReadAhead(t.Context(), func(ctx context.Context, emit func(int) bool) error {
			for producedCount++; emit(producedCount); {
				producedCount++
			}
			<-ctx.Done()
			hasReturned = true
			return ctx.Err()
		}) {
			if err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
			break
		}
		if producedCount != 3 || !hasReturned {
			t.Fatalf("producedCount is %d and hasReturned is %t, expected 3 and true", producedCount, hasReturned)
		}
	})
}
