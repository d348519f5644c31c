package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
)

// Sum adds up the Results of parts that ran at the same time, from their JSON files.
// Each part saw the whole cluster, so its figures are those of the part that ran longest.
func Sum(files []string) (Result, error) {
	sum := Result{Outcome: newOutcome()}
	var samples [][]*Sample
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			return sum, err
		}
		part := Result{Outcome: newOutcome()}
		part.Times = sum.Times
		if err := json.Unmarshal(text, &part); err != nil || part.PeakLive == 0 || slices.ContainsFunc(part.Samples, blank) {
			return sum, errors.Join(fmt.Errorf("%s does not hold the output of 'tine bench --json'", file), err)
		}
		sum.Rollouts, sum.Merged = sum.Rollouts+part.Rollouts, sum.Merged+part.Merged
		sum.PeakLive, sum.OwnCPU = sum.PeakLive+part.PeakLive, sum.OwnCPU+part.OwnCPU
		sum.Mismatches.add(part.Mismatches)
		sum.Failures.add(part.Failures)
		sum.Retries.add(part.Retries)
		samples = append(samples, part.Samples)
		if part.Seconds > sum.Seconds {
			sum.Seconds, sum.Servers, sum.Held, sum.ReclaimSeconds = part.Seconds, part.Servers, part.Held, part.ReclaimSeconds
		}
	}
	sum.Samples = sumSamples(samples)
	return sum, nil
}

func blank(s *Sample) bool { return s == nil || s.Waits == nil }

// sumSamples adds up the nth samples of the parts, for as long as all of them ran.
func sumSamples(parts [][]*Sample) (sum []*Sample) {
	for i, part := range parts {
		if i == 0 {
			sum = part
			continue
		}
		sum = sum[:min(len(sum), len(part))]
		for n, sample := range sum {
			sample.add(part[n])
		}
	}
	return sum
}

func (t *Tally) add(other *Tally) {
	if other != nil {
		t.Count, t.First = t.Count+other.Count, append(t.First, other.First[:min(len(other.First), 1)]...)
	}
}
