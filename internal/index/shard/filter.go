package shard

import "hash/maphash"

// filter is a Bloom filter of every key and request id that a branch has
// written, for a branch whose first write this copy saw. Most of a rollout's
// writes are to new keys, and each lookup saved is a walk through cold memory.
// It changes no result, so copies need not agree on it. A mistake searches the tail, and with a full one it makes 3 in 100.
type filter [128]uint64

var filterSeed = maphash.MakeSeed()

func filterBits(text string) (word int, mask uint64) {
	h := maphash.String(filterSeed, text)
	return int(h % uint64(len(filter{}))), 1<<(h>>8%64) | 1<<(h>>16%64) | 1<<(h>>24%64) | 1<<(h>>32%64)
}

func (f *filter) add(text string) {
	if word, mask := filterBits(text); f != nil {
		f[word] |= mask
	}
}

// lacks reports whether text was certainly never added. A nil filter knows nothing.
func (f *filter) lacks(text string) bool {
	word, mask := filterBits(text)
	return f != nil && f[word]&mask != mask
}
