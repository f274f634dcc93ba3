package fakestore

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/johannesboyne/gofakes3"
)

// backend implements gofakes3.Backend with an in-memory index over a storage.
type backend struct {
	storage              storage
	drawDeleteKeyFailure func() bool

	mutex       sync.RWMutex         // guards the fields below
	buckets     map[string][]*object // each sorted by key
	storedBytes int64
}

// openBackend loads directory, or uses memory if it is empty, and creates bucket if necessary.
func openBackend(directory, bucket string, drawDeleteKeyFailure func() bool) (*backend, error) {
	b := &backend{
		storage: &memoryStorage{}, drawDeleteKeyFailure: drawDeleteKeyFailure, buckets: map[string][]*object{},
	}
	if directory != "" {
		files, buckets, err := openFileStorage(directory)
		if err != nil {
			return nil, err
		}
		b.storage = files
		for name, objects := range buckets {
			b.loadBucket(name, objects)
		}
	}
	if err := b.CreateBucket(bucket); err != nil && !gofakes3.IsAlreadyExists(err) {
		b.storage.close()
		return nil, err
	}
	return b, nil
}

// loadBucket keeps the newest object of each key: a kill during an overwrite leaves two.
func (b *backend) loadBucket(name string, objects []*object) {
	slices.SortFunc(objects, func(x, y *object) int {
		return cmp.Or(strings.Compare(x.Key, y.Key), x.Modified.Compare(y.Modified))
	})
	b.buckets[name] = nil
	for _, loaded := range objects {
		obsolete, _ := b.indexObject(loaded, nil) // The bucket exists and there is no condition.
		b.discardObject(obsolete)
	}
}

func (b *backend) getSize() (objectCount, storedBytes int64) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	for _, objects := range b.buckets {
		objectCount += int64(len(objects))
	}
	return objectCount, b.storedBytes
}

func (b *backend) ListBuckets() (buckets []gofakes3.BucketInfo, err error) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	for _, name := range slices.Sorted(maps.Keys(b.buckets)) {
		buckets = append(buckets, gofakes3.BucketInfo{
			Name: name, CreationDate: gofakes3.NewContentTime(time.Unix(0, 0).UTC()),
		})
	}
	return buckets, nil
}

func (b *backend) BucketExists(name string) (bool, error) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	_, exists := b.buckets[name]
	return exists, nil
}

func (b *backend) CreateBucket(name string) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if _, exists := b.buckets[name]; exists {
		return gofakes3.ResourceError(gofakes3.ErrBucketAlreadyExists, name)
	}
	if err := b.storage.createBucket(name); err != nil {
		return err
	}
	b.buckets[name] = nil
	return nil
}

func (b *backend) DeleteBucket(name string) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if objects, exists := b.buckets[name]; !exists {
		return gofakes3.BucketNotFound(name)
	} else if len(objects) > 0 {
		return gofakes3.ResourceError(gofakes3.ErrBucketNotEmpty, name)
	}
	delete(b.buckets, name)
	return b.storage.deleteBucket(name)
}

// ForceDeleteBucket is a MinIO extension that S3 lacks.
func (b *backend) ForceDeleteBucket(string) error { return gofakes3.ErrNotImplemented }

func (b *backend) ListBucket(
	name string, prefix *gofakes3.Prefix, page gofakes3.ListBucketPage,
) (*gofakes3.ObjectList, error) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	start, _, err := b.findObjectLocked(name, max(prefix.Prefix, page.Marker))
	if err != nil {
		return nil, err
	}
	list, lastName := gofakes3.NewObjectList(), page.Marker
	for _, listed := range b.buckets[name][start:] {
		suffix, hasPrefix := strings.CutPrefix(listed.Key, prefix.Prefix)
		if !hasPrefix {
			break
		}
		entryName, isCommonPrefix := listed.Key, false
		if head, _, hasDelimiter := strings.Cut(suffix, prefix.Delimiter); hasDelimiter && prefix.Delimiter != "" {
			entryName, isCommonPrefix = prefix.Prefix+head+prefix.Delimiter, true
		}
		switch {
		case entryName <= lastName:
			continue
		case int64(len(list.Contents)+len(list.CommonPrefixes)) >= page.MaxKeys:
			list.IsTruncated, list.NextMarker = true, lastName
			return list, nil
		case isCommonPrefix:
			list.AddPrefix(entryName)
		default:
			list.Add(&gofakes3.Content{
				Key: listed.Key, Size: listed.Size, ETag: gofakes3.FormatETag(listed.Hash),
				LastModified: gofakes3.NewContentTime(listed.Modified),
			})
		}
		lastName = entryName
	}
	return list, nil
}
