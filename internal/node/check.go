package node

import (
	"cmp"
	"slices"
	"unicode/utf8"

	"github.com/tinedb/tine/api"
	"github.com/tinedb/tine/internal/base/lazy"
	"github.com/tinedb/tine/internal/branch"
)

// Limits on one control call.
const (
	maxCount      = 10_000
	maxNames      = 100_000
	maxPage       = 10_000
	defaultDiff   = 1000
	maxDiff       = 100_000
	maxLabels     = 32
	maxLabelBytes = 256
	maxTTLSeconds = 10 * 365 * 24 * 3600
	maxMaxBytes   = 1 << 48 // so that the sum over a lineage cannot overflow
)

var namePattern = lazy.Compile(`^[\pL\pN_][\pL\pN\pM_./:@+=-]*$`)

// validName counts apart from the pattern, where a count would compile its large class 200 times.
func validName(name string) bool {
	return utf8.RuneCountInString(name) <= 200 && namePattern.MatchString(name)
}

func checkFork(r api.ForkRequest) error {
	switch {
	case r.Name != "" && !validName(r.Name):
		return branch.ErrInvalid.Withf("%.220q cannot name a branch: use up to 200 letters, digits and _ . / : @ + = -, starting with a letter, digit or _", r.Name)
	case r.Count < 0:
		return branch.ErrInvalid.Withf("the count must be at least 1, not %d", r.Count)
	case r.Count > maxCount:
		return branch.ErrLimit.Withf("one call makes at most %d forks; fork a snapshot several times for more of one cut", maxCount)
	}
	return cmp.Or(checkLabels(r.Labels), checkTTL(r.TTLSeconds), checkMaxBytes(r.MaxBytes))
}

func checkMaxBytes(n int64) error {
	if n < 0 || n > maxMaxBytes {
		return branch.ErrInvalid.Withf("a limit on bytes must be between a byte and %d TiB, or zero for none", maxMaxBytes>>40)
	}
	return nil
}

func checkLabels(labels map[string]string) error {
	if len(labels) > maxLabels {
		return branch.ErrLimit.Withf("a branch or a merge takes at most %d labels", maxLabels)
	}
	for key, value := range labels {
		if key == "" {
			return branch.ErrInvalid.Withf("a label needs a key")
		}
		if len(key)+len(value) > maxLabelBytes {
			return branch.ErrLimit.Withf("label %.40q is longer than %d bytes, key and value together", key, maxLabelBytes)
		}
	}
	return nil
}

func checkTTL(seconds float64) error {
	if seconds != 0 && (seconds < 0.001 || seconds > maxTTLSeconds) {
		return branch.ErrInvalid.Withf("a TTL must be between a millisecond and ten years, or zero for none")
	}
	return nil
}

func checkNames(names []string) error {
	switch {
	case len(names) == 0:
		return branch.ErrInvalid.Withf("name at least one branch")
	case len(names) > maxNames:
		return branch.ErrLimit.Withf("one call names at most %d branches", maxNames)
	}
	return nil
}

func checkLimit(limit, most int) error {
	if limit < 0 || limit > most {
		return branch.ErrInvalid.Withf("the limit must be between 1 and %d", most)
	}
	return nil
}

func checkMerge(r branch.MergeOptions) error {
	if r.LockLimitMiB < 0 {
		return branch.ErrInvalid.Withf("the lock limit is a number of MiB, not %d", r.LockLimitMiB)
	}
	if len(r.Greatest) > 0 && !r.Combine {
		return branch.ErrInvalid.Withf("greatest applies to rows that are joined, so it needs combine")
	}
	for _, x := range r.Exclude {
		named := slices.Contains([]branch.Store{branch.Rows, branch.Files, branch.Objects}, x.Store) && x.Name != ""
		if !named && x != branch.GitIgnored {
			return branch.ErrInvalid.Withf("an exclusion needs a store (rows, files or objects) and a table, path or key prefix, or else just the store gitignored, not %q and %q", x.Store, x.Name)
		}
	}
	for _, choice := range r.Choices {
		if choice.Take != branch.Ours && choice.Take != branch.Theirs {
			return branch.ErrInvalid.Withf("conflict %q: take source or target (or ours or theirs), not %q", choice.Conflict, choice.Take)
		}
	}
	return nil
}
