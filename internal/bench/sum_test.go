package bench

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestSumAddsUpTheSamplesOfTheSameTime(t *testing.T) {
	part := func(forks ...time.Duration) string {
		result := Result{Outcome: newOutcome(), PeakLive: 1}
		for _, wait := range forks {
			recent := new(Times)
			result.Times.recent.Store(recent)
			result.Times.Add("fork", wait)
			result.Samples = append(result.Samples, &Sample{Live: 1, Waits: recent})
		}
		file := filepath.Join(t.TempDir(), "part.json")
		text, err := json.Marshal(result)
		if err == nil {
			err = os.WriteFile(file, text, 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
		return file
	}
	const µs = time.Microsecond
	sum, err := Sum([]string{part(10*µs, 200*µs, 30*µs), part(50*µs, 20*µs)})
	if err != nil || len(sum.Samples) != 2 {
		t.Fatalf("got %d samples and %v, want the 2 for which both parts ran", len(sum.Samples), err)
	}
	for n, longest := range []float64{0.05, 0.2} {
		sample := sum.Samples[n]
		if wait := sample.Waits.Waits()[0]; sample.Live != 2 || wait.Count != 2 || wait.Max != longest {
			t.Errorf("sample %d has %d live and %+v, want 2 live and 2 forks of up to %v ms", n, sample.Live, wait, longest)
		}
	}
}
