// Package hashindex is a chained hash table whose entries are fields of its values, and
// whose caller chooses the hash.
//
// It is for the tables that an event loop touches for every request. A map costs two or
// three dependent cache misses per operation. Here a lookup misses only on the value
// that it returns, if consecutive keys have consecutive hashes or the bucket was
// prefetched. The measurements are in journal/dispatch-cost.md.
package hashindex

import (
	"iter"

	"example.com/vireo/internal/sys/prefetch"
)

// There are between minBucketsPerEntry and maxBucketsPerEntry buckets per entry, so that
// most chains are empty, and a scan takes time in proportion to the entries.
const (
	minBucketsPerEntry, maxBucketsPerEntry = 4, 64
	minBucketCount                         = 64
)

// Entry links one value into one Index. It must not be copied while it is there.
type Entry[Key comparable, Value any] struct {
	key   Key
	hash  uint64
	next  *Entry[Key, Value]
	value *Value
}

// Index finds values by key. Its zero value is empty. A key must always be given with
// the same hash, of which the low bits select the bucket.
type Index[Key comparable, Value any] struct {
	// The length of buckets is 0 or a power of two.
	buckets []*Entry[Key, Value]
	count   int
}

// Len returns the number of values.
func (x *Index[Key, Value]) Len() int { return x.count }

func (x *Index[Key, Value]) getBucket(hash uint64) **Entry[Key, Value] {
	if x.buckets == nil {
		x.buckets = make([]*Entry[Key, Value], minBucketCount)
	}
	return &x.buckets[hash&uint64(len(x.buckets)-1)]
}

// Find returns the value with key, or nil.
func (x *Index[Key, Value]) Find(hash uint64, key Key) *Value {
	for entry := *x.getBucket(hash); entry != nil; entry = entry.next {
		if entry.hash == hash && entry.key == key {
			return entry.value
		}
	}
	return nil
}

// Insert adds value, which owns entry. The index must not have key.
func (x *Index[Key, Value]) Insert(hash uint64, key Key, value *Value, entry *Entry[Key, Value]) {
	bucket := x.getBucket(hash)
	*entry, *bucket = Entry[Key, Value]{key, hash, *bucket, value}, entry
	if x.count++; x.count*minBucketsPerEntry > len(x.buckets) {
		x.resize(2 * len(x.buckets))
	}
}

// Remove does nothing if entry is not in the index.
func (x *Index[Key, Value]) Remove(entry *Entry[Key, Value]) {
	link := x.getBucket(entry.hash)
	for ; *link != entry; link = &(*link).next {
		if *link == nil {
			return
		}
	}
	*link, *entry = entry.next, Entry[Key, Value]{}
	if x.count--; x.count*maxBucketsPerEntry < len(x.buckets) && len(x.buckets) > minBucketCount {
		x.resize(len(x.buckets) / 2)
	}
}

func (x *Index[Key, Value]) resize(bucketCount int) {
	previous := x.buckets
	x.buckets = make([]*Entry[Key, Value], bucketCount)
	for entry := range listEntries(previous) {
		bucket := x.getBucket(entry.hash)
		entry.next, *bucket = *bucket, entry
	}
}

// listEntries lets the caller relink the entry that it is given.
func listEntries[Key comparable, Value any](buckets []*Entry[Key, Value]) iter.Seq[*Entry[Key, Value]] {
	return func(yield func(*Entry[Key, Value]) bool) {
		const prefetchDistance = 128
		for index, entry := range buckets {
			if ahead := index + prefetchDistance; ahead < len(buckets) && buckets[ahead] != nil {
				prefetch.Object(buckets[ahead])
			}
			for entry != nil {
				next := entry.next
				if !yield(entry) {
					return
				}
				entry = next
			}
		}
	}
}

// All yields the values, in an order that depends only on the earlier calls. The index
// must not change meanwhile.
func (x *Index[Key, Value]) All() iter.Seq[*Value] {
	return func(yield func(*Value) bool) {
		for entry := range listEntries(x.buckets) {
			if !yield(entry.value) {
				return
			}
		}
	}
}

// PrefetchBucket loads the bucket of hash into the CPU cache.
func (x *Index[Key, Value]) PrefetchBucket(hash uint64) { prefetch.Object(x.getBucket(hash)) }

// PrefetchEntry loads the first entry in the bucket of hash.
func (x *Index[Key, Value]) PrefetchEntry(hash uint64) {
	if entry := *x.getBucket(hash); entry != nil {
		prefetch.Object(entry)
	}
}
