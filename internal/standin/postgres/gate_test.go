package postgres

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnAnswerWaitsOutALapseOfTheLease(t *testing.T) {
	doubts, err := openDoubts(nil, nil)
	require.NoError(t, err)
	defer doubts.close()
	term := new(gate).begin(1) // whose lease has run out
	var sent bytes.Buffer
	answers := leased{&sent, term.ctx, term, doubts}
	answer := func(text string) <-chan error {
		done := make(chan error, 1)
		go func() {
			_, err := answers.Write([]byte(text))
			done <- err
		}()
		select {
		case err := <-done:
			t.Fatalf("%q did not wait for a renewal: %v", text, err)
		case <-time.After(2 * glance):
		}
		return done
	}

	held := answer("renewed")
	term.extend(time.Now().Add(time.Hour))
	require.NoError(t, <-held)

	term.extend(time.Now())
	held = answer("deposed")
	term.end()
	require.ErrorIs(t, <-held, errOvertaken)
	require.Equal(t, "renewed", sent.String())
}
