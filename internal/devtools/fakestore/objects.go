package fakestore

import (
	"crypto/md5"
	"hash"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/johannesboyne/gofakes3"
)

// object is immutable once it is in the index. The on-disk storage saves its exported fields.
type object struct {
	Bucket   string            `json:"bucket"`
	Key      string            `json:"key"`
	Size     int64             `json:"size"`
	Hash     []byte            `json:"hash"`
	Headers  map[string]string `json:"headers"`
	Modified time.Time         `json:"modified"`

	content content
}

// stageObject stores body without making it visible. commitObject or discardObject must follow.
func (b *backend) stageObject(
	bucket, key string, headers map[string]string, body io.Reader, size int64, digest hash.Hash,
) (*object, error) {
	if exists, _ := b.BucketExists(bucket); !exists {
		return nil, gofakes3.BucketNotFound(bucket)
	}
	staged := &object{Bucket: bucket, Key: key, Size: size, Headers: map[string]string{}}
	for name, value := range headers {
		if name == "Content-Type" || strings.HasPrefix(name, "X-Amz-Meta-") {
			staged.Headers[name] = value
		}
	}
	var err error
	staged.content, err = b.storage.createContent(bucket)
	if err != nil {
		return nil, err
	}
	isComplete := false
	defer func() { // Reading body panics to abort the connection.
		if !isComplete {
			b.discardObject(staged)
		}
	}()
	if err := copyContent(staged.content, io.TeeReader(body, digest), size); err != nil {
		return nil, err
	}
	staged.Hash, isComplete = digest.Sum(nil), true
	return staged, nil
}

func (b *backend) discardObject(discarded *object) {
	if discarded != nil {
		discarded.content.remove()
	}
}

func (b *backend) commitObject(staged *object, conditions *gofakes3.PutConditions) error {
	staged.Modified = time.Now().UTC()
	staged.Headers["Last-Modified"] = staged.Modified.Format(http.TimeFormat)
	err := staged.content.seal(staged)
	obsolete := staged
	if err == nil {
		obsolete, err = b.indexObject(staged, conditions)
	}
	b.discardObject(obsolete)
	return err
}

// indexObject returns the object that is no longer needed: the replaced one, or added after an error.
func (b *backend) indexObject(added *object, conditions *gofakes3.PutConditions) (*object, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index, replaced, err := b.findObjectLocked(added.Bucket, added.Key)
	if err == nil && conditions != nil {
		current := gofakes3.ConditionalObjectInfo{}
		if replaced != nil {
			current = gofakes3.ConditionalObjectInfo{Exists: true, Hash: replaced.Hash}
		}
		err = gofakes3.CheckPutConditions(conditions, &current)
	}
	if err != nil {
		return added, err
	}
	b.storedBytes += added.Size
	if replaced == nil {
		b.buckets[added.Bucket] = slices.Insert(b.buckets[added.Bucket], index, added)
	} else {
		b.buckets[added.Bucket][index] = added
		b.storedBytes -= replaced.Size
	}
	return replaced, nil
}

// findObjectLocked returns the position of key in the bucket, and the object or nil.
func (b *backend) findObjectLocked(bucket, key string) (int, *object, error) {
	objects, exists := b.buckets[bucket]
	if !exists {
		return 0, nil, gofakes3.BucketNotFound(bucket)
	}
	index, isFound := slices.BinarySearchFunc(objects, key, func(o *object, key string) int {
		return strings.Compare(o.Key, key)
	})
	if !isFound {
		return index, nil, nil
	}
	return index, objects[index], nil
}

func (b *backend) PutObject(bucket, key string, headers map[string]string, body io.Reader, size int64,
	conditions *gofakes3.PutConditions) (gofakes3.PutObjectResult, error) {
	staged, err := b.stageObject(bucket, key, headers, body, size, md5.New())
	if err == nil {
		err = b.commitObject(staged, conditions)
	}
	return gofakes3.PutObjectResult{}, err
}

func (b *backend) GetObject(bucket, key string, requested *gofakes3.ObjectRangeRequest) (*gofakes3.Object, error) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	_, found, err := b.findObjectLocked(bucket, key)
	if err != nil {
		return nil, err
	} else if found == nil {
		return nil, gofakes3.KeyNotFound(key)
	}
	byteRange, err := requested.Range(found.Size)
	if err != nil {
		return nil, err
	}
	body := &contentReader{end: found.Size}
	if byteRange != nil {
		body.offset, body.end = byteRange.Start, byteRange.Start+byteRange.Length
	}
	body.source, err = found.content.open()
	if err != nil {
		return nil, err
	}
	return &gofakes3.Object{
		Name: key, Metadata: maps.Clone(found.Headers), Size: found.Size, Hash: found.Hash, Range: byteRange,
		Contents: body,
	}, nil
}

func (b *backend) HeadObject(bucket, key string) (*gofakes3.Object, error) {
	return b.GetObject(bucket, key, nil)
}

func (b *backend) CopyObject(
	sourceBucket, sourceKey, bucket, key string, headers map[string]string,
) (gofakes3.CopyObjectResult, error) {
	return gofakes3.CopyObject(b, sourceBucket, sourceKey, bucket, key, headers)
}

func (b *backend) DeleteObject(bucket, key string) (gofakes3.ObjectDeleteResult, error) {
	b.mutex.Lock()
	index, deleted, err := b.findObjectLocked(bucket, key)
	if deleted != nil {
		b.buckets[bucket] = slices.Delete(b.buckets[bucket], index, index+1)
		b.storedBytes -= deleted.Size
	}
	b.mutex.Unlock()
	b.discardObject(deleted)
	return gofakes3.ObjectDeleteResult{}, err
}

func (b *backend) DeleteMulti(bucket string, keys ...string) (result gofakes3.MultiDeleteResult, err error) {
	if len(keys) > gofakes3.MaxBucketKeys {
		return result, gofakes3.ErrMalformedXML
	}
	for _, key := range keys {
		if b.drawDeleteKeyFailure() {
			result.Error = append(result.Error, gofakes3.ErrorResult{
				Key: key, Code: gofakes3.ErrInternal, Message: "injected failure",
			})
			continue
		}
		if _, err := b.DeleteObject(bucket, key); err != nil {
			return result, err
		}
		result.Deleted = append(result.Deleted, gofakes3.ObjectID{Key: key})
	}
	return result, nil
}
