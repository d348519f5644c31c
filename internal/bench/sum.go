package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
)

// Sum adds up the Results of parts that ran at the same time, from their JSON files.
// Each part saw the whole cluster, so its figures are those of the part that ran longest.
func Sum(files []string) (Result, error) {
	sum := Result{Outcome: newOutcome()}
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			return sum, err
		}
		part := Result{Outcome: newOutcome()}
		part.Times = sum.Times
		if err := json.Unmarshal(text, &part); err != nil || part.PeakLive == 0 {
			return sum, errors.Join(fmt.Errorf("%s does not hold the output of 'tine bench --json'", file), err)
		}
		sum.Rollouts, sum.Merged = sum.Rollouts+part.Rollouts, sum.Merged+part.Merged
		sum.PeakLive, sum.OwnCPU = sum.PeakLive+part.PeakLive, sum.OwnCPU+part.OwnCPU
		sum.Mismatches.add(part.Mismatches)
		sum.Failures.add(part.Failures)
		sum.Retries.add(part.Retries)
		if part.Seconds > sum.Seconds {
			sum.Seconds, sum.Servers, sum.Held, sum.ReclaimSeconds = part.Seconds, part.Servers, part.Held, part.ReclaimSeconds
		}
	}
	return sum, nil
}

func (t *Tally) add(other *Tally) {
	if other != nil {
		t.Count, t.First = t.Count+other.Count, append(t.First, other.First[:min(len(other.First), 1)]...)
	}
}
